# An epoch's figures fell to zero if the store was lost during `reindex`

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With the store and the ledger wiped, `indexed` fell from 119 to 0.

**Cause.** The books count only the new version. The old figures lived only in the published result.

**Fix.** `ledger/kept_figures.py` saves that result and its windows in a pledge, on two edge nodes. A ledger that finds
the store restored reads them back before it publishes.

**Test.** `tests/ledger/test_lost_store.py`.

**Cost.** A pledge has a new optional field, of a few KB for each epoch that is indexed again. They are saved at 80
epochs a second, and a loss before that still shows the new version as it grows.

**The gap before that saving.** The shared case wipes the disks at once. A final epoch's figures are now saved before it is shown as final
([N341](N341-older-indexing-version-came-back.md)), so they are safe before any `reindex`.

**What was left in 0.4.0.** An epoch that was not yet final still has the gap, as the one that the `reindex` itself closes does. Its figures change several times a second, so closing
it means saving every result before it is shown, which would make fresh results wait for two edge disks. The other way is to count superseded versions again, for which
a book would need an entry for each version of each hit. Neither was built. `test_an_epoch_that_is_not_final_keeps_its_figures` is the expected failure.

**The cure.** A book needs no entry for each version, since the old one is wanted only once, after the loss. `ledger/superseded.py` counts it in a
book of its own, 20,000 frames at a time, from the edge nodes' frame index. That gives counts, windows, tags and intervals. `kept_figures.py` and the
pledge's field are gone, and such pledges of 0.4.0 are passed over.

A recount gives no verdict and no figures of the hutch, and it delays the first result by one reading of the epoch. So `final_results.py`, which already saved
final results, also saves the result that an epoch keeps. The recount is then needed only for the moment before that, and such an epoch is undecided
until its new version is complete. Two bits for each of 32 versions in every entry would have cost a sixth more memory all the time, and given no resolution.
The test passes without its mark, and `test_a_superseded_version_is_counted_again_with_its_windows_tags_and_yield` is new.
