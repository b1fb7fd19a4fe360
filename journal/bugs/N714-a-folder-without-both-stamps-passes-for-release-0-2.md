# N714: A folder without both stamps passes for release 0.2

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Its node is refused, with a message, until somebody copies the stamp from another node.

**Cause.** Data without a stamp is just what release 0.2 left.

**Fix.** None was kept. Taking a neighbour's stamp was built, and made the expected failure pass. But it mixes a true folder of 0.2 into a
later experiment, which is worse: `deploy/experiments::a_folder_of_an_earlier_release_among_those_of_a_new_experiment_is_named` failed.
The marks of a folder's streams were tried too. They tell its experiment from another, but only with the hutch's secret, which the archive
lacks, and a store has no streams. Upgrading 0.2 only by a command would break its promise to open as it is.

**Test.** `deploy/joining::a_folder_that_has_neither_stamp_nor_spare_stays_in_its_experiment` is an expected failure.

**Cost.** None.
