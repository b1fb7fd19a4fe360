# N3150: a passing overload made a JUNGFRAU gateway drop frames for good

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** With the knob `photon_ev`, a third of the frames were saved until the acquisition ended.

**Cause.** The ring was limited to what the lanes had given back in 0.3 s. Lanes hold frames for longer, so the limit lowered the very rate that it followed.

**Fix.** The limit is doubled again and again, and is taken back only when that brought no more frames. That needs no knowledge of why frames are held, so it also covers a port that lags. Measuring the shortest stay instead was rejected on paper, since a queue raises that too.

**Test.** `test_an_overload_ends_with_its_cause_however_long_frames_are_held`, a model at 2,200 frames/s with holds of up to 1.2 s. The case `jungfrau_drops_frames_for_good_after_an_overload` passes on cores of its own. It was run twice before that beside other tests on the same four cores. Once it saved only half of the frames afterwards, and once its set-up failed, since it lost frames even before the overload.

**Cost.** In a lasting overload, frames wait for 0.3 to 0.6 s, and not 0.3 s. Recovery from a deep one takes up to 10 s.
