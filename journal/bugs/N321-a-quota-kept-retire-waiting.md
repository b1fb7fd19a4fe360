# N321: a quota kept `retire` waiting, which did not say so

- **Found by** a model that reviewed the fix of N241 on real processes, and had not written it.
- **How it showed:** Four edge nodes in two racks had each ended a beam time at half of `disk_gib`. In the next, `retire` waited for room on a disk that was nearly empty.
- **Cause:** Since N241 a taker keeps to its quota, and a hand-over includes the spare pixels that the archive holds twice.
- **Fix:** The message and the manual name the quota. The hand-over goes on once it is raised.
- **Test:** `test_a_hand_over_that_waits_for_a_quota_says_so_and_goes_on_once_that_is_raised`, in `tests/members/test_earlier_experiments.py`, in virtual time only.
- **Later:** If a taker has less room than the leaving edge node holds, that node asks the archive nodes for their stock of the experiment. It leaves out the pixels that two racks hold whole, by the same rule as trimming.
  `test_spare_pixels_do_not_keep_a_hand_over_waiting_for_a_quota` and the next show it, and so does the finder's case on real processes.
- **Cost:** That edge node dials the archive nodes. If they do not answer, `retire` waits for room as before.
