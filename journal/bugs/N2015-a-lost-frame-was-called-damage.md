# N2015: one lost frame got a run refused as damaged

**State.** Fixed.

**Found by.** A model that used 0.6.0 with facilities' files.

**How it showed.** After the command `row`, raw files in which a port had lost a whole frame were refused.

**Cause.** The receiver makes up the header of such a frame, and its row can differ from the one that the module sends.

**Fix.** Only records with a packet are compared. See [reading slsReceiver's files](../slsreceiver-files.md).

**Test.** In `tests/adapters/test_jungfrau_hdf5.py`: `test_the_position_that_a_raw_record_without_packets_gives_is_not_taken_for_damage`.

**Cost.** None.
