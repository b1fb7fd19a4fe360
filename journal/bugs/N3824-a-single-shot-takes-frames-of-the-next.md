# N3824: with several JUNGFRAU machines, a single shot took frames of the next acquisition

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the second fix of N3152 on real processes.

**How it showed.** Of 60 single shots that the next acquisition followed within 20 ms, 35 shared its frames, and most swapped its tags. A paused gateway shifted a long acquisition in the same way.

**Cause.** A short run was passed only if its machine's next claim was on the boards already, which was a race.

**Fix.** Claims carry the machine's [count of ends](../jungfrau-arbiter.md#ends-without-a-frame), and a single frame fits no claim with a higher count.
A machine that has missed ends cannot tell. It joins the run that fits, and its frames get no tags.

**Test.** `test_so_it_is_if_short_acquisitions_follow_each_other_at_once`, with and without stalls.

**Cost.** While the counts differ and a claim has only one frame, frames wait for its next, for up to 3 s.
