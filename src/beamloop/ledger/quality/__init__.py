"""The ledger's part in merging: it names a broker for each data set, lists indexed frames, and passes figures on."""
