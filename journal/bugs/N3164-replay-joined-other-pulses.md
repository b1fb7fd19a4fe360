# N3164: `replay` joined modules whose bunch ids differed

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** Each frame was half of one shot and half of the next.

**Cause.** The highest id was taken, and none was compared.

**Fix.** Such a port is masked, with a note, by the rule that the gateway uses.

**Test.** `test_a_port_with_another_bunch_id_is_masked`. The case `replay_joins_modules_whose_bunch_ids_differ` passes.

**Cost.** None.
