"""What a ledger does while it holds the lease, and when it hands the lease over."""
