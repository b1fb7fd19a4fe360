# A lane could have more threads than cores

**Found by.** The developers, who are models, in a drill.

**How it showed.** In an overload results were then fresh 13% of the time (journal/overload.md).

**Cause.** Only the drill sized the threads by its cores.

**Fix.** A lane uses no more threads than its process has cores.

**Test.** `tests/edge/test_lane_guards.py`.

**Cost.** None.

**What failed, and what is left.** Several lanes on one machine do not know of each other, so their sum is still the
operator's to size.

A lower priority for the threads that reduce (nice 8) needs no such knowledge, and was tried in drills of 20 s on four cores, once each. It is not kept,
since it trades stale results, which are marked, for lost frames.

| Load | Fresh, before and after | Frames saved, before and after |
|---|---|---|
| Four lanes of four threads, 1024 x 1024 at 10 kHz | 76% and 99.4% | 43% and 38% |
| Two lanes of two threads at 2 kHz, beside four busy programs | 100% and 100% | 78% and 28% |

`tests/edge/test_shared_machine.py` shows what is left, as an expected failure, beside the same load with threads that fit.
