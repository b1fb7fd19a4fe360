# N174: A gap in the archive's witness kept the store closed

**Found by** a model, on real processes.

**How it showed.** A hutch was recovered from an archive that was behind, and had later entries without four earlier ones. The store never opened, and all 2,183 archived hits were unplaced.

**Cause.** The witness lies in several streams, which the archive pulls at their own pace. A gap was always taken for entries that were yet to come.

**Fix.** Once every edge and archive node has answered, and all that they have is read, the store goes on from the last entry before the gap. The rest is another past.
It still stays closed if the edge nodes keep a later watermark than the store's, which could lie beyond the gap.
If the very first entry is missing, all that the archive has is another past, and runs go on beyond any that it can have used. That part was shown in virtual time only,
by `test_a_recovery_from_an_archive_that_missed_the_first_entry_begins_beyond_its_runs`.

**Test.** `test_a_recovery_goes_on_from_the_last_entry_before_one_that_the_archive_missed` in `tests/control/test_forgotten_runs.py`.

**Cost.** The hits beyond the gap are exported as unplaced.
