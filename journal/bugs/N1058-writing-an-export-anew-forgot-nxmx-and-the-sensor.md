# N1058: Writing an export anew forgot NXmx and the sensor

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** After `.progress` was deleted, as the manual says, the masters went, or came back with the default sensor.

**Cause.** The choice was kept among the receipts.

**Fix.** It is kept in the export's own folder. That of 0.5.0 is moved there by the first export.

**Test.** `adapters/export_data_sets::a_folder_keeps_its_sensor_without_its_receipts` fails without the fix. The finder's case passes on
real processes.

**Cost.** None.

**Rank.** 2
