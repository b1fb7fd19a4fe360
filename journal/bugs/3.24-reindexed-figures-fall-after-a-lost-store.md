# An epoch's figures fell to zero if the store was lost during `reindex`

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With the store and the ledger wiped, `indexed` fell from 119 to 0.

**Cause.** The books count only the new version. The old figures lived only in the published result.

**Fix.** `ledger/kept_figures.py` saves that result and its windows in a pledge, on two edge nodes. A ledger that finds
the store restored reads them back before it publishes.

**Test.** `tests/ledger/test_lost_store.py`.

**Cost.** A pledge has a new optional field, of a few KB for each epoch that is indexed again. They are saved at 80
epochs a second, and a loss before that still shows the new version as it grows.

**What is left.** The shared case wipes the disks at once, and so falls into that gap: it fails, and passes with a wait of 0.6 s before the wipe.
Closing the gap would need the agent to save the ledger's figures before it accepts the command, which was not tried. The same test has the expected failure.
