# N608: folders under an earlier `data` or name are not repaired

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it shows.** After `data` is changed or a node is renamed, earlier experiments are not repaired, counted or handed over.

**Cause.** A node looks for them under its present name, below the present `data`.

**Fix.** None. A link to the old folder below the new `data` is enough for the hand-over, as the test shows, and the manual now gives it. Making that link
unasked needs a note of the last `data` outside it, and the shipped service cannot write beside the cluster file. Refusing a changed `data` would take away what the manual offers.

**Test.** `test_an_experiment_under_an_earlier_data_folder_is_handed_over` in `tests/members/test_earlier_experiments.py`, an expected failure without the link.
It stands for the one that commit 92e26a42 removed.

**Cost and limits.** None.
