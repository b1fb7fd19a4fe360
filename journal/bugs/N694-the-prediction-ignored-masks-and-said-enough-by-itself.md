# N694: the prediction ignored masks and said Enough by itself

**State.** Open.

**Found by.** A model that read the code.

**How it showed.** By reading. Masked reflections counted as measured, a cluster without an archive said "Enough" whatever the signal, and a
scan in steps within the tolerance had other data sets live than in an export.

**Cause.** The prediction's job had no mask. The headline made an exception for a cluster that cannot merge. The ledger gathered a data set
around the epoch that was asked about, and the export around the earliest.

**Fix.** The job carries each epoch's stored mask. Only a merge gives "Enough", so a shared polar axis, which orientations cannot show, no
longer decides it. The time still needed is that for the orientations, and says that a weak signal takes longer. The ledger divides epochs
as the export does. Values within a tolerance remain one position, which is what that setting means.

**Test.** `test_a_mask_file_hides_its_reflections`, `test_the_prediction_is_given_the_mask_that_the_frames_were_reduced_with`,
`test_steps_within_the_tolerance_give_the_same_data_sets_as_in_an_export` and
`test_complete_data_with_unrelated_intensities_are_not_enough`.

**Cost.** The ledger fetches each mask once. A script that waits for the word "Enough" in a cluster without an archive must read
`predicted.outlook`.

**What is left.** `beam_time_needed_s` does not allow for the measured signal. `test_a_weak_signal_lengthens_the_time_that_is_still_needed`
is expected to fail.
