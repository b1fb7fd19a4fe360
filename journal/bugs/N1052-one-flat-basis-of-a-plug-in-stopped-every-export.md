# N1052: One flat basis of a plug-in stopped every export

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** A plug-in gave a basis of zeros for one hit in 252. It counted as indexed, `export` ended in a traceback, and the
prediction of completeness failed.

**Cause.** Any basis that put three peaks near whole indices was taken, and zeros put all at the origin.

**Fix.** A basis must be within a factor of ten of the cell's volume. Streams, predictions and the page's picture pass over a flat one that
is stored already, as the merge did.

**Test.** `tests/refine/test_flat_bases.py`. All but its case of NaN fail without the fix. The finder's case passes on real processes. The
picture has no test.

**Cost.** A flat basis that 0.5.0 stored still counts as indexed, until its epoch is indexed again.

**Rank.** 2
