# N2341: the pedestal's tracker measures late or never, and takes a blurred ring for a drift

**State.** Fixed.

**Rank.** 3

**Found by.** A model that read the tracker.

**How it showed.** With a hit in every frame, a step was never measured, and 64 of 203 weak spots were found. A ring of photons that were blurred by 0.7 or 2 pixels raised the alarm `pedestal` in all four runs. By reading, measurements in quick succession could also delay the next by 150 s. A run of ten jumps did not show that.

**Cause.** The tracker measured on blanks alone, and looked half as often after each measurement. It compared a pixel with its module's median, and blurred light never returns to zero.

**Fix.** The first two rules are gone. A pixel is now compared with another at the same distance from the beam, which has the same light.

**Test.** In `tests/science/test_pedestal_tracker.py`: `test_a_drift_is_measured_though_every_frame_is_a_hit`, `test_a_ring_of_blurred_photons_does_not_pass_for_a_drift` and `test_a_pedestal_that_keeps_jumping_is_measured_as_soon_as_ever`.

**What is left.** Beside a real step, the measurement still takes a blurred ring off with it. That gave up to 0.4 false peaks a frame.
