# N694: the prediction ignored masks and said Enough by itself

**State.** Fixed.

**Found by.** A model that read the code.

**How it showed.** By reading. Masked reflections counted as measured, a cluster without an archive said "Enough" whatever the signal, and a
scan in steps within the tolerance had other data sets live than in an export.

**Cause.** The prediction's job had no mask. The headline made an exception for a cluster that cannot merge. The ledger gathered a data set
around the epoch that was asked about, and the export around the earliest.

**Fix.** The job carries each epoch's stored mask. Only a merge gives "Enough", so a shared polar axis, which orientations cannot show, no
longer decides it. The ledger divides epochs
as the export does. Values within a tolerance remain one position, which is what that setting means.

**Test.** `test_a_mask_file_hides_its_reflections`, `test_the_prediction_is_given_the_mask_that_the_frames_were_reduced_with`,
`test_steps_within_the_tolerance_give_the_same_data_sets_as_in_an_export` and
`test_complete_data_with_unrelated_intensities_are_not_enough`.

**Cost.** The ledger fetches each mask once. A script that waits for the word "Enough" in a cluster without an archive must read
`predicted.outlook`.

**The time still needed.** The odds of CC1/2 grow as the number of crystals, so the merge forecasts the crystals that its weakest shell needs. The ledger
takes the larger of that and the orientations' need. While a shell's CC1/2 cannot be told from 0, `beam_time_needed_s` is null, which costs that figure early in a data set.
On simulated weak stills, 800 crystals forecast about 1,040, and 1,000 did. A first version forgot the rejected crystals, and forecast fewer than there were. `refine/live_merging::a_weak_signal_lengthens_the_time_that_is_still_needed` was an expected failure, and passes.
A weak signal was not tried on real processes.
