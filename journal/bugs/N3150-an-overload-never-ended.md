# N3150: a passing overload made a JUNGFRAU gateway drop frames for good

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** With the knob `photon_ev`, a third of the frames were saved until the acquisition ended.

**Cause.** The ring was limited to what the lanes had given back in 0.3 s. Lanes hold frames for longer, so the limit lowered the very rate that it followed.

**Fix.** The limit is doubled again and again, and is taken back only when that brought no more frames. That needs no knowledge of why frames are held, so it also covers a port that lags. Measuring the shortest stay instead was rejected on paper, since a queue raises that too.

**Test.** `test_an_overload_ends_with_its_cause_however_long_frames_are_held`, a model at 2,200 frames/s with holds of up to 1.2 s. The case `jungfrau_drops_frames_for_good_after_an_overload` passes on cores of its own. It was run twice before that beside other tests on the same four cores. Once it saved only half of the frames afterwards, and once its set-up failed, since it lost frames even before the overload.

**Cost.** In a lasting overload, frames wait for 0.3 to 0.6 s, and not 0.3 s. Recovery from a deep one takes up to 10 s.

**Second fix.** The limit now changes between 0.15 and 0.3 s, so the test's bound of 0.3 s is back. It goes beyond that only while a doubling raises the rate by a quarter, or a halving has lowered it by as much.
In the model, with lanes that take 1,000 of 2,200 frames a second, these were the shares of that rate which were saved:

| Frames are held for | 0 s | 0.25 s | 0.35 s | 0.6 s | 0.75 s | 1.2 s | Longest wait without a hold |
|---|---|---|---|---|---|---|---|
| The first fix | 100% | 100% | 97% | 92% | 83% | 61% | 0.6 s |
| The first fix, from 0.15 s | 100% | 93% | 93% | 68% | 43% | 70% | 0.3 s |
| The second fix | 100% | 89% | 87% | 87% | 73% | 72% | 0.3 s |

So a lasting overload saves up to a tenth fewer frames where a knob such as `photon_ev` holds them. Recovery still takes up to 9 s.
The case passed twice on seven cores. On three cores of a busy machine it passed three times in five, and once in two with the first fix. The one failure that was traced had new overloads after the limit had been lifted, and each cost about 5 s at a lower rate.
