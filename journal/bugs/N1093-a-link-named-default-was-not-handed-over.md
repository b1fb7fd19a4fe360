# N1093: A link named `default` was not handed over

**State.** Fixed.

**Found by.** A model that had not written the code, and tested the operator's tools on real processes.

**How it showed.** `data` was changed, and the old one linked as `experiments/default`, as the manual said. `retire` called two nodes safe
and copied nothing. Once they were wiped, all of the experiment's acknowledged hits were gone.

**Cause.** The name `default` means `data` itself, which hid the link. The experiments below a linked `data` were not seen either.

**Fix.** A node links whatever lies behind such a link under its identity, when it starts and before it hands over. If that fails, `retire`
waits and names the folder.

**Test.** `members/earlier_experiments::an_experiment_under_an_earlier_data_folder_is_handed_over` fails without the fix. The finder's case
failed on real processes before the fix, and passes after it.

**Cost.** None.

**Rank.** 1
