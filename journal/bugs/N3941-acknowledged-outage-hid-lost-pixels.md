# N3941: an acknowledged outage hid pixels that were lost later

**State.** Fixed.

**Found by.** A model that read the code.

**How it showed.** Hits lost their pixels in an epoch with an acknowledged outage, and the first screen stayed silent.
The page's list also said "No frame was lost" of an outage that had cost only pixels.

**Cause.** An acknowledgement kept only the number of lost frames.

**Fix.** It keeps the whole loss, and the outage comes back if any part of that grows. The page names lost pixels.

**Test.** `tests/api/test_losses.py`, `test_an_acknowledged_outage_comes_back_when_it_turns_out_to_have_cost_pixels`.

**Cost.** None.
