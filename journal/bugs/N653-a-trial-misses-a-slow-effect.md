# N653: a trial does not see an effect that builds up slowly

**State.** Beyond fixing.

**Found by.** A model that read the manual of 0.5.0.

**How it shows.** A trial misses an effect that needs longer than its stays, and an undeclared lag hides part of a real change. It can pass its time limit by a move, and after a fault of a minute it leaves the knobs where they are.

**Why no fix is possible.** An effect that comes later than every stay is in none of the trial's frames, so equal settings give the same records. The trial then answers undecided, or "same" with a `held_s` that says for how long. Nobody knows how long a first move will take. A return after a minute's fault would move a motor when nobody expects it, so the report names the setting instead.

**Test.** The expected failure `tests/verdicts/test_same_frames.py::test_a_trial_sees_an_effect_that_comes_only_after_two_minutes`. Nothing was run on real processes.
