# N668: a move that stopped the jet had no verdict

**State.** Fixed.

**Found by.** A model, while it worked on [drop-outs](../dropouts.md).

**How it showed.** After a move that steered the jet out of the beam, the verdict read "Too early to tell" for the whole stay.

**Cause.** Verdicts compare rates on frames with jet, and the stay had none. Its one long drop-out was discarded as an accident.

**Fix.** `verdicts/counts/stoppage.py` blames the move for a drop-out that began before the end of its wait and still lasts. It must have outlasted the wait, 4 s, twice any drop-out
from which the jet came back, and three times the time in which it may have begun. The verdict is "Worse: no jet", and goes if the jet comes back.

**Test.** `tests/verdicts/test_stoppage.py`. In a drill on real processes at 200 Hz, whose jet stopped during a move, yield was called worse.

**Cost.** On six jets that drop out by themselves, up to 1.7% of 1,000 idle moves are blamed. Those are the rows of that test.

**What failed.** Without the third condition that was 2.5%, and 3.9% with moves of 7 s.

**What was not changed.** A clog that begins well into a stay withdraws "Better" and lowers the setting's rank, but one spell of it is not called "Worse".
It gives the same frames as the clusters of `test_dropouts_that_come_by_chance_are_seldom_put_down_to_a_move`, so only a second visit or a trial can blame the setting.
"No gain larger than 1%" for a fall to 0.6 was a true bound from few frames.
