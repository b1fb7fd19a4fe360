# A lane could have more threads than cores

**Found by.** The developers, who are models, in a drill.

**How it showed.** In an overload results were then fresh 13% of the time (journal/overload.md).

**Cause.** Only the drill sized the threads by its cores.

**Fix.** A lane uses no more threads than its process has cores.

**Test.** `tests/edge/test_lane_guards.py`.

**Cost.** None.

**What failed, and what is left.** Several lanes on one machine do not know of each other, so their sum is still the
operator's to size.
