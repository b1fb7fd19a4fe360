# N461: a renamed node's disk was called safe

- **Found by** a model that tested the operator's tools, by reading. The developer, also a model, showed it on real processes.
- **How it showed:** The edge nodes were renamed between two experiments. `retire` called them safe to switch off, and had handed over nothing of the first.
- **Cause:** A node looks for its earlier folders under its present name, below the present `data`.
- **Fix:** `retire` waits, and says why, if a node of another name had this one's address in an earlier experiment and has left a folder. `--keep-disk` goes on. Real processes show both.
- **Test:** `test_a_node_is_not_called_safe_if_its_earlier_records_lie_under_another_name`, in `tests/members/test_earlier_experiments.py`.
- **Cost:** Such folders are not handed over.
- **What is left:** Repair and its gauge do not see those folders either. A node whose address changed too is not recognised. After a change of `data`, nothing names the old folder at all,
  so no node can find it. That case of the test is an expected failure.
- **Not tried:** A list of all data folders, kept outside them. That would be a new stored file, in a folder that may be read-only or shared, and would know nothing of changes that were made before.

## The rest: name the folders

`retire`, `status` and `/nodes` now name the folders that a hand-over covers, and say that no other was copied. The manual no longer calls a disk safe to wipe.
The `data` case of the test wanted `retire` to wait for a folder that nothing names, which no node can do. In its place,
`test_status_and_a_repeated_retire_say_whether_to_keep_the_disk` requires that exactly the covered folders are named. Searching the disk for stamps was
rejected: it would take hours on a facility's file system, and find every backup too.
