# N3134: reindexing judged old moves by a later measurement

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** A knob was measured with a calm new nozzle. `reindex` then turned the old nozzle's upsets into verdicts.

**Cause.** The newest measurement applied to every epoch, and hid the upsets that earlier ones had shown.

**Fix.** [A wait belongs to its move](../a-wait-belongs-to-its-move.md). For epochs of earlier releases, a measurement applies only to those after it.

**Test.** `tests/verdicts/test_waits_of_earlier_moves.py::test_a_later_measurement_does_not_change_the_wait_of_a_move`. The case `reindex_judges_old_moves_by_a_later_measurement` gave 0 of 2 called.

**Cost.** None.
