# N714: A folder without both stamps passes for release 0.2

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** Its node is refused, with a message, until somebody copies the stamp from another node.

**Cause.** Data without a stamp is just what release 0.2 left.

**Fix.** None was built. Taking a neighbour's stamp would mix a true folder of 0.2 into a later experiment, which is worse. Upgrading 0.2
only by a command would break its promise to open as it is. Left to try: from 0.4 on, the ids of a folder's streams are signed for their
experiment.

**Test.** `deploy/joining::a_folder_that_has_neither_stamp_nor_spare_stays_in_its_experiment` is an expected failure.

**Cost.** None.
