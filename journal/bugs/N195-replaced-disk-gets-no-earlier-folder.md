# N195: a replaced disk gets no folder of an earlier experiment

- **Found by** a model that reviewed the fix of N179 on real processes, and had not written it. It showed in 2 of 6 runs.
- **How it showed:** `experiment serve` refuses on such a machine. With two of them, the export exits with 1 and says that hits may be lacking. All are there.
- **Cause:** Repair gives the second copies to any partner, and an export wants an answer from all edge nodes but one.
- **Fix:** Once every batch of the experiment has two copies, each of its nodes that has no folder gets an empty one. Until then that node counts as 1 in `single_copy_batches`.
  An empty folder that came sooner could answer for batches that repair had yet to copy.
- **Test:** `test_a_replaced_disk_gets_a_folder_of_the_earlier_experiment`, in `tests/members/test_earlier_repair.py`.
- **Cost:** The gauge reaches 0 about 2 s later. `EarlierPart` has a new field.
