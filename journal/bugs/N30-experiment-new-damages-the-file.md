# N30: `experiment new` could damage the cluster file

- **Found by** a model that tested the operator's tools, by reading; the test below then showed it.
- **How it showed:** On a full disk the file was cut short.
- **Cause:** It was rewritten in place.
- **Fix:** A copy is edited and then renamed. The lead that a key `experiment` in a table could be replaced is no bug: no valid table has one.
- **Test:** `deploy/experiments::a_new_experiment_on_a_full_disk_leaves_the_file_whole`.
- **Cost:** The file's folder must be writable.
