"""The ledger's part in "Have we enough?": it chooses crystals, and the compute centre predicts from them."""
