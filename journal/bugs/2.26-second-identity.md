# 2.26: a folder became another experiment

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** A folder that was emptied while its node ran passed for one of 0.2. A founder that was wiped half-way
drew a second identity.

**Cause.** The stamp was written only at a start. And a store node took the identity from the founder alone, which asks
only most store nodes before it draws.

**Fix.** A node looks for its stamp four times a second, and keeps a spare that is not empty and has another suffix. That
stands in if the stamp is deleted while the node is down, or left out of a copy. Only edge nodes take the founder's word alone, and it asks all
of those. The founder's case waits for a stamp that is now never written, so it was rerun without that wait.

**Test.** `tests/deploy/test_joining.py`.

**Cost.** One more small file in each folder. A node that is killed within 0.25 s of being emptied, or that loses both
files but not its data, is refused with an alarm.

**Tried.** Giving such a folder its neighbours' identity was dropped unbuilt: it would take in any other beam time's folder too.

**Why the rest stays.** The expected failure's folder has a segment and no stamp, beside a stamped one. So has a folder of another beam time of 0.2 that was put there, and the format of the segments is the same.
No rule can take in the first and refuse the second, and a refusal with its cause loses nothing. Only an edge folder with batches of 0.4 could prove its experiment, by their signatures. That was not built.
