# N107: an export vouched for the file of another past

- **Found by** a model that tested the operator's tools on real processes, and had not written the code.
- **How it showed:** After a backup was put back, an epoch got a number that the folder had already. The export exited with 0, and none of its 120
  hits was in a file.
- **Cause:** A receipt that reached further was taken for that of a later map, and nothing compared the runs.
- **Fix:** The folder is refused if any epoch's file names another run than the map does. A receipt names its run too, for epochs without a file.
- **Test:** `test_a_folder_does_not_take_an_epoch_of_another_past_under_the_same_number` in `tests/adapters/test_export_whole.py`.
- **Cost:** Each export opens every epoch's files once.
