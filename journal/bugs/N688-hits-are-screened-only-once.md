# N688: hits are screened only once

**State.** Open.

**Found by.** A model that tested `reindex`.

**How it showed.** With the centre off by 30 pixels, 200 of 200 frames of ice or salt are hits, and stay so after `reindex`, with a
`screening` warning.

**Cause.** Screening uses the geometry that the epoch opened with.

**Attempts.** Screening the stored rows again with the right geometry leaves 0 of the 200 frames of ice, but all 200 of salt: those need the
flags that the edge sets when rings recur, and it saw none. It was not built into the ledger. It would need new rules of screening, since an
epoch of 0.5.0 that was indexed again must recount as before.

**Test.** `tests/science/test_screens.py`, `test_salt_that_a_wrong_centre_let_through_is_no_hit_once_the_geometry_is_corrected`, is expected
to fail.
