# N700: a duplicated packet hides a lost one

**State.** Open.

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Four rows keep an earlier frame's pixels, with no warning.

**Cause.** The stream has only a count of packets.

**Tried.** The gateway masks a packet that repeats an earlier one's noise exactly (`adapters/sls/stale_packets.py`). More than two in a part are taken for pixels without noise, as mocks and test patterns have.

**Test.** `tests/adapters/test_jungfrau_stream.py` has one that passes, and one that is expected to fail.

**Cost.** Hashes of up to 5,000 frames, about 50 MB a module, and some time for each part.

**What is left.** Rows of a frame that the gateway never had, as after its restart, look like new ones.
