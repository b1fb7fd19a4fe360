# N1846: a sound port stays masked in short acquisitions

**State.** Fixed.

**Found by.** A model that tested the fixes of N701 and N1845 on real processes.

**How it showed.** Frame numbers were set back each time, and one port was 70 ms late. After a stream lost an acquisition of 0.8 s, all five later runs lacked a port.
So did all six runs of five shots after one receiver's file index jumped. The epochs warned.

**Cause.** By reading: the ports' counts of acquisitions differ, and only a longer overlap mends that. The second variant came with the use of the file index for N701.

**Fix.** None was tried. That use stays, since shots that are mixed in silence are worse than a port that is masked with a warning.

**Test.** The expected failure `adapters/jungfrau_faults::a_late_port_whose_stream_lost_a_short_acquisition_is_soon_unmasked` shows the first variant.

**Cost.** None.

**Rank.** 2

**The redesign.** Acquisitions are no longer counted, so no count can be lost: see [joining by numbers and ids](../jungfrau-joining.md). The expected failure passes, with ids.
A receiver whose file index differs is masked by name while the numbers are set back, and is joined as soon as its id is the others' again (`test_a_receiver_with_another_file_index_is_masked_by_name_while_the_numbers_are_set_back`).
