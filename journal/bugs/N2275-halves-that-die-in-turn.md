# N2275: an acquisition that only the other half of the ports sent was lost

**State.** Fixed if its numbers run on or its id is higher, and it begins 0.25 s after the first half fell silent.

**Found by.** A model that reviewed an earlier release.

**How it showed.** It was neither saved nor captured.

**Cause.** Half of the ports were believed only if one of them had taken part before, since they might number the same shots differently.

**Fix.** They are also believed if both their header and their time say that they follow. Time alone was tried first, and failed three seeds of `test_jungfrau_faults.py`, since a receiver that was held up looks the same.

**Test.** `test_an_acquisition_is_saved_though_only_the_ports_send_it_that_lacked_the_one_before`.

**Cost.** None.
