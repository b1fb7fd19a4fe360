"""Time to verdict, false verdicts and interval coverage, from the real ledger and scheduler in virtual time.

python -m benchmarks.verdicts [SUITE ...] [--trace FILE] [--changes N] [--only WORD] [--seed N] [--shard I/N]
"""
