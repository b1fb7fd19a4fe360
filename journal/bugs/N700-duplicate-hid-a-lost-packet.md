# N700: a duplicated packet hides a lost one

**State.** Beyond fixing.

**Rank.** 2

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Four rows keep an earlier frame's pixels, with no warning.

**Cause.** The stream has only a count of packets.

**Fix.** For the part that can be cured, the gateway masks a packet that repeats an earlier one's noise exactly (`adapters/sls/stale_packets.py`). At first it masked at most two in a part, and also rows without noise. Now it masks up to half of a part's packets, and only noisy ones.

**Why no fix is possible.** What is left are rows of a frame that the gateway never had, as after its restart. They are true pixels of the same module, with the same pedestal and noise, under a header that counts all packets. A sound frame can have the very same bytes.

**Test.** `tests/adapters/test_jungfrau_stream.py` has two that pass, and one that is expected to fail. No real process was run.

**Cost.** Hashes of up to 5,000 frames, about 50 MB a module, and some time for each part.
