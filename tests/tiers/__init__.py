"""Sorts the tests into tiers, and runs them in processes that have cores of their own. See docs/contributing.md."""
