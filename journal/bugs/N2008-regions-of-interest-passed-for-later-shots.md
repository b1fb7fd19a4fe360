# N2008: regions of interest passed for later shots

**State.** Fixed.

**Found by.** A model that used 0.6.0 with facilities' files.

**How it showed.** Three shots with two regions were read as six frames, with raw words as photons.

**Cause.** slsReceiver 10 names them `data_0` and `data_1`, which looked like an EIGER's successive files. A single region was not noticed either, though the manual said so.

**Fix.** Any region of interest is refused by name. See [reading slsReceiver's files](../slsreceiver-files.md).

**Test.** In `tests/adapters/test_jungfrau_hdf5.py`: `test_several_regions_of_interest_do_not_pass_for_later_shots`, and the two tests beside it for one region.

**Cost.** None.
