"""Reads saved frames back with their own values, as tables and as maps. The ledger takes no part in it."""
