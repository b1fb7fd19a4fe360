# N1001: slow export undid a later one's data set

**State.** Fixed.

**Found by.** A model that had not written the code, and tested 0.5.0 on real processes.

**How it shows.** Of two exports into one folder, the slower put back hits that were left out, and dropped the later epoch.

**Cause.** It wrote the data sets by the map of its start.

**Fix.** Exports take turns to read the map again and write the data sets by it.

**Test.** `test_a_slow_export_writes_the_data_sets_by_the_map_of_its_end` in `tests/adapters/test_export_data_sets.py`. 
The finder's case still fails: it wants the data set unchanged, though the slow export rightly adds its own epoch.
A copy that asks for no left-out hit and all good ones passes on real processes.

**Cost and limits.** One more read of the store. If that does not answer for 30 s, the export fails with its epochs' files written.
