# N243: the archive waited for an edge node that the hutch had forgotten

- **Found by** a developer, which is a model, on real processes while it tried the fix of N183. A model that tested the operator's tools found it too (N222), and that exports at the centre exited with 1.
- **How it showed:** An edge node was added after a backup, and the backup was put back. The archive raised `link:` for good, gave no `backlog_batches` of 0, and `retire` did not know the name.
- **Cause:** The settled list said nothing about such a node, so the archive's entry stayed active.
- **Fix:** It is entered as retired without a drain. If it starts again, it hands over what it has, and it can be added again.
- **Test:** `test_an_edge_node_that_came_after_the_backup_is_retired_and_can_be_added_again`, in `tests/members/test_backups.py`.
- **Cost:** None.
