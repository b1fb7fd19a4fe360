"""Says what is wrong with an epoch's geometry or cell, and offers the correction.

`analysis` does the crystallography on a sample of hits, in a background process. `wording` puts what it found in words.
The ledger chooses the samples and publishes the advice: see `ledger.advisor`.
"""
