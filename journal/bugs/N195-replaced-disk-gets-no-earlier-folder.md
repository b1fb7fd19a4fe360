# N195: a replaced disk gets no folder of an earlier experiment

- **Found by** a model that reviewed the fix of N179 on real processes, and had not written it. It showed in 2 of 6 runs.
- **How it shows:** `experiment serve` refuses on such a machine. With two of them, the export exits with 1 and says that hits may be lacking. All are there.
- **Cause:** Repair gives the second copies to any partner, and an export wants an answer from all edge nodes but one.
- **Open.** No fix was tried. Repair could make the folder on every node that the experiment ran on.
- **Test:** `test_a_replaced_disk_gets_a_folder_of_the_earlier_experiment`, in `tests/members/test_earlier_repair.py`, is an expected failure.
