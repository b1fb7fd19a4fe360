# 2.24: a nudge behind another move skipped its lag

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** 515 unsettled frames entered a steady epoch.

**Cause.** One suspect explained every new stamp until the next rest.

**Fix.** Stamps are counted. An order explains one, and so does each other knob that moves, and each that turns back.
Any more cost the longest lag. This is a fix in part: a nudge that starts between the same two readings as the move
leaves nothing to count, and only the gateway can announce it.

**Why the rest cannot be fixed.** A plain move of the jet, and the same move with a nudge of the sample that starts between the same two
readings, give the agent the same readings: one new stamp, the jet's values, and a sample that never changes. A stamp is any text, so it
holds no count. Whatever the agent does for one, it does for the other. For the first, a transition may take only 150 ms of settled
frames, and for the second it must last the sample's lag. Only the gateway knows which it is, and it has `lag_s` to say so.

**Test.** `tests/control/test_lags.py`. `test_slow_changes.py` has the expected failure.

**Cost.** A gateway that gives several stamps for one motion, without `tentative`, costs the longest lag.

**Tried.** Without the allowance for turning back, a person who took over a moving knob cost 420 ms of settled frames.
The longest lag for every move would close the gap, but a jet's move would then wait for a sample's 20 s.
