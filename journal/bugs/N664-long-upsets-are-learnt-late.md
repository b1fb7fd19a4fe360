# N664: very long upsets are learnt late or never

**State.** Beyond fixing.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** An upset of over 30 s is called until it has come three times, and one of over five minutes always.

**Why no fix is possible.** Until it ends, an upset gives the frames of a change. Real jets step about every two minutes, so one return after 30 s gives the frames of a change and a step, and within five minutes most real changes are undone by the jet. Learning from those would hold back every later verdict of the knob for minutes. One part could be cured, and is [N663](N663-first-upset-of-a-trusted-knob-was-called.md): an upset that outlasted its stay was never learnt.

**Test.** The expected failure `tests/verdicts/test_same_frames.py::test_an_upset_of_over_half_a_minute_is_learnt_from_one_move`. Nothing was run on real processes.
