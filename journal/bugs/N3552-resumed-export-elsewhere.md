# N3552: a resumed experiment's export on another machine named the later team

**State.** Fixed.

**Found by.** A model that tested the fixes of others.

**How it showed.** On real processes, a machine without nodes exported team A's resumed experiment with team B's proposal and polarisation.

**Cause.** The nodes were asked for the kept file only if the experiment was stopped, and was not the one that the file names.

**Fix.** They are asked for a resumed one too, and running edge nodes answer.

**Test.** `deploy/experiments_system::a_resumed_experiment_is_exported_on_another_machine_with_its_own_metadata`. The finder's script passes, with the
experiment running and with it served.

**Cost.** Such an export is refused while all edge nodes run 0.7.0, until the kept file is copied.
