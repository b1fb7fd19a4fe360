# N828: an unseen end gave no warning

**State.** Fixed where the frame numbers run on. A limit where they are set back.

**Found by.** A model that tested 0.5.0.

**How it showed.** A gateway that was down over the end gave a final 99 of 99 for 300 frames.

**Cause.** An acquisition announces no length, so it was never short.

**Fix.** The gateway's note says that a series is under way. One without a length whose end was not seen gets a `series` warning, and the manual says so.

**Test.** `tests/adapters/test_jungfrau_stream.py`.

**Cost.** Two more small writes for each series.

The number of frames that were missed is in no message, as in N635, so they are still not counted.

**A later fix.** The argument was wrong for numbers that run on: the next acquisition's first number bounds what was missed. The gateway's note now says whether the end was seen.
If it was not, every number below that first one is listed as missing, with a warning that this is the most that can have been lost. A step that no JUNGFRAU could have taken in the time is ignored.
Acquisitions that go by whole, after an end that was seen, get an alarm with their numbers.

**Its tests.** `test_what_a_gateway_missed_over_an_end_is_listed_as_missing_once_the_numbers_run_on` in `tests/adapters/test_jungfrau_stream.py`, and two in `test_jungfrau_acquisitions.py`. The tester's case on real processes now gives 100 of 300, with 200 missing.

**Its cost.** One more small write for each acquisition. If somebody raises the number a little during that outage, too many frames are listed as missing.
