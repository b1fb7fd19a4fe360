"""Says what is wrong with an epoch's geometry or cell, and offers the correction.

`analysis` does the crystallography on a sample of hits, in a background process. `recheck` sees whether that still
holds for newer hits. `reach` chooses the epochs that a correction is for, and `wording` puts it all in words.
The ledger chooses the samples and publishes the advice: see `ledger.advisor`.
"""
