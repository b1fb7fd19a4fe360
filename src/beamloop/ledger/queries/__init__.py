"""Questions that the active ledger answers, and their answers."""
