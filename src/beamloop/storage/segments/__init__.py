"""What a log knows of its files: the catalog, indexes, summaries and parity."""
