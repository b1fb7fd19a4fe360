# N1842: a partial readout was blamed on the network

**State.** Fixed.

**Found by.** A model that tested 0.5.0, as a lead. Another showed it on real processes.

**How it showed.** Live, `readnrows 248` listed all 50 frames as missing, as the manual says. But the alarm named only the links and slsReceiver. With 256 rows all were saved, and the warning named only the network.

**Cause.** The stream does not tell rows that were not read from packets that were lost.

**Fix.** Both messages name `readnrows`. Fewer than 256 rows are still refused.

**Test.** `test_frames_that_only_one_port_of_four_sends_are_captured` in `tests/adapters/test_jungfrau_acquisitions.py` checks the refusal's words.

**Cost.** None.

**Rank.** 3

**A related lead.** `flipRows` is not read, and need not be. slsDetectorPackage's `Module::setFlipRows` tells the receiver only for an EIGER. A JUNGFRAU flips its rows itself.
