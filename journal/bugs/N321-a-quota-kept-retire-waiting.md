# N321: a quota kept `retire` waiting, which did not say so

- **Found by** a model that reviewed the fix of N241 on real processes, and had not written it.
- **How it showed:** Four edge nodes in two racks had each ended a beam time at half of `disk_gib`. In the next, `retire` waited for room on a disk that was nearly empty.
- **Cause:** Since N241 a taker keeps to its quota, and a hand-over includes the spare pixels that the archive holds twice.
- **Fix:** The message and the manual name the quota. The hand-over goes on once it is raised.
- **Test:** `test_a_hand_over_that_waits_for_a_quota_says_so_and_goes_on_once_that_is_raised`, in `tests/members/test_earlier_experiments.py`, in virtual time only.
- **Cost:** That `retire` still waits for the operator, where it used to exceed the quota. Leaving out the spare pixels was not tried: it needs a recent word from the archive about an experiment that does not run.
- **Test of what is left:** `test_spare_pixels_do_not_keep_a_hand_over_waiting_for_a_quota`, an expected failure.
