# N2560: a dead machine held up the others' next acquisition

**State.** Fixed.

**Rank.** 2

**Found by.** A model, while it tested modules that are out of step on several machines.

**How it showed.** One of three gateways lost its power just before an acquisition. The other two saved nothing for 5 s, and skipped frames once their rings were full. At the full rate a ring holds 0.75 s.

**Cause.** A series gets its run only when every lane has reached it, or has been silent for 5 s. That suits a DECTRIS detector, which keeps its images meanwhile. A killed lane's process had the same effect.

**Fix.** A JUNGFRAU's acquisition waits 0.5 s for a silent lane. Frames that such a lane brings later are treated as they were after 5 s.

**Test.** `test_the_machines_together_notice_a_module_that_is_a_shot_out_of_step[1-third]` in `tests/adapters/test_jungfrau_turns.py` lost frames before.
