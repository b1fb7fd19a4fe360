# N4001: the first hits of a jet that was back hid its next stops

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the fix of [N3803](N3803-a-backlog-made-frames-without-a-jet-blanks.md) on real processes.

**How it showed.** A jet with 90% hits came and went every 1.5 s, and the lane was behind. Of 1,500 frames without the jet, 1,213 were marked as usable,
and the warning said that 7% had no ring, for 36%. A lane that kept up marked 8 of 1,200. The epoch's hit rate was not wrong, since drop-outs that recur count against it anyway.

**Cause.** Only a blank shows that the ring is back. So ten hits before the first blank proved a sample without a ring, and the ring was learnt anew.
A lane that is behind learns from the few frames that go first, and had not finished when the jet stopped again. Quicker flicker did the same without a backlog.

**Fix.** Hits with a ring of their own are proof only if the next frame has none, or once 64 have come in a row. The same case then marked 44 to 52 such frames as usable.

**Test.** `test_the_first_hits_of_a_jet_that_is_back_prove_no_sample_without_a_ring`, and the test after it.

**Cost.** After each return at 90% hits, a lane that is behind marks 50 to 80 frames that had the jet as unusable. One that keeps up marks about 8.

**Left.** A lane that is behind still marks up to 50 ms of each stop as usable.
