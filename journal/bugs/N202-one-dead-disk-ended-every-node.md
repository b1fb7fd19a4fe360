# N202: one dead disk ended `up`, and every node of its machine

- **Found by** a model that tested the core on real processes, with a device that failed every request.
- **How it showed:** `up` ended with `OSError` within 4 s. No node, `up` or sender started on that machine again until the disk was unmounted.
- **Cause:** The search for the nodes' lists of members raised for a folder that could not be reached. `up` runs it every second, and every process at its start.
- **Fix:** Such a folder is passed over. The same goes for `experiment list` and `new`, and for the choice of nodes to wake. `up` reads the lists on a thread, in case a disk hangs.
  A node that cannot use its folder also ended a starting `up`. That now names it, keeps trying and runs the others, which also outlasts a sync that reports an old error once.
- **Test:** `test_a_node_whose_disk_is_gone_is_waited_for_while_the_others_run`, in `tests/deploy/test_supervisor.py`, and `test_a_folder_that_cannot_be_reached_keeps_no_other_node_or_command_from_starting`, in `tests/deploy/test_experiments.py`. In the finder's case, `up` now goes on.
- **Cost:** None.
