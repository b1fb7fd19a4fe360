# N817: backlog passed for prompt

**State.** Fixed.

**Found by.** A model that tested 0.5.0.

**How it showed.** A gateway that was paused as an acquisition began counted up to 197 of 400 frames under the next setting.

**Cause.** Any silence made the next part prompt, also the gateway's own.

**Fix.** Only a silence that the gateway has watched, with no gap over 0.15 s, counts. The tester's case then passed on real processes.

**Test.** `tests/adapters/test_jungfrau_acquisitions.py`.

**Cost.** An acquisition that begins within 0.3 s after such a gap is taken to be late.
