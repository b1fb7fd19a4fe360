# N241: copies of earlier experiments had no bound

- **Found by** a model that reviewed the fix of N179, by reading. Tests in virtual time then showed it.
- **How it showed:** A node took more than its `disk_gib`. Each restart of the giver, each further giver and each further experiment took half of what was still free.
- **Cause:** The giver worked out the limit, from the free space alone, and kept it in memory.
- **Fix:** The taker says how much room it has (`control/members/earlier_room.py`). Its folder of each experiment keeps to `disk_gib`, and all that it is given during one experiment takes
  no more than it leaves free. A giver that turns to the next node no longer sends the same batches again.
- **Test:** `test_the_copies_of_an_earlier_experiment_keep_to_the_quota` and the next, in `tests/members/test_earlier_repair.py`. It was not run on a real disk that fills.
- **Cost:** A small file, `earlier-copies`, in the running experiment's folder, and a sync of it for each 4 MiB. Two messages have another field.
- **Not changed:** After `--keep-disk`, repair still makes the second copies that fit. Nobody checks a disk on a shelf.
