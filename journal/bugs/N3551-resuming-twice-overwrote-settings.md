# N3551: an experiment that was left to resume another lost its settings

**State.** Fixed.

**Found by.** A model that tested the fixes of others.

**How it showed.** On real processes: team A, team B, A resumed, team C, B resumed. From then on, B's exports named C's proposal and polarisation.

**Cause.** `experiment new` listed only the file's current experiment as earlier. So B was never listed, and N3345's fix passed it over.

**Fix.** It also lists every experiment whose cluster file this machine has kept.

**Test.** `deploy/experiments::an_experiment_that_was_left_to_resume_another_keeps_its_metadata_too`. The finder's script passes.

**Cost.** None.
