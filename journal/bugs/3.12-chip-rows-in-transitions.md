# A chip's rows went to transitions though nothing moved

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** 272 of 400 hits, with one series a row.

**Cause.** Every series' first image was taken to be up to an hour old, and the transition then waited out the counter's lag.

**Fix.** The count waits until the pace shows how late the images were (3.1). A transition can end at the first of some late frames, and a new series waits a beat for the readback that vouches for the one before.

**Test.** `tests/adapters/test_dectris_lateness.py`, with a move there and back.

**Cost.** As 3.1. Series that span under 50 ms have no pace, and still go to a transition after a move.
