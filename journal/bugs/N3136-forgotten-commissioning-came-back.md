# N3136: a forgotten or revoked commissioning came back, and a live one was dropped

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Resuming an experiment revived its revoked measurement. Deleting the last one before the next `up` dropped all measurements, or revived older ones.

**Cause.** A ledger read its own file, or else that of one earlier experiment. The site had no record outside the experiments' folders.

**Fix.** `control/site_knobs.py` gives the newest record of each knob among all experiments on the machine, and each ledger merges that at its start. `experiment delete` first saves it beside the experiments.
A record reaches the ledgers' files within a second. One that is posted while no ledger runs stays in its own experiment until a ledger has run there.

**Test.** `tests/ledger/test_commissioned_knobs.py::test_the_newest_record_of_a_knob_outlasts_resuming_and_deleting`.
The cases `resumed_experiment_revives_a_revoked_wait`, `forgotten_commissioning_comes_back` and `deleting_the_last_experiment_drops_commissioning` pass.

**Cost.** None.
