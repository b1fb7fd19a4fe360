# N3345: resuming an experiment overwrote its settings with the later team's

**State.** Fixed.

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** After team A was resumed once, all its exports named team B's proposal and polarisation.

**Cause.** `up` replaces the kept cluster file at every start.

**Fix.** An experiment that `earlier_experiments` lists takes its metadata and polarisation from its kept file, in the nodes, in
exports and when that file is written again. `up` says so. Other settings, such as the knobs, are those of today's beamline, as
they must be for it to run.

**Test.** `deploy/experiments::a_resumed_experiment_keeps_its_own_metadata_and_polarisation`. The finder's script passes.

**Cost.** None.
