# N83: A knob without a finite limit made `beamloop steer` fail

- **Found by** a model, while it reviewed the fix for 1.14.
- **How it showed:** With `limits = [0, inf]`, `beamloop steer` ended with "The answer is not beamloop's". So did 0.3.0.
- **Cause:** `/instrument` is JSON, which has no infinity, so the limit went as null.
- **Fix:** The route gives the largest finite number in its place.
- **Test:** `tests/api/test_client_steering.py::test_a_knob_without_finite_limits_can_be_moved_from_the_terminal`.
- **Cost:** The dashboard shows that number as the limit.
