# N193: a braking motor gets a second stop

- **Found by** a model that reviewed the fix of N141 on real processes, and had not written it.
- **How it shows:** While another record's IOC has been away for over 1 s, a healthy motor that is still braking gets STOP twice, about 0.13 s apart.
- **Cause:** The records are read together, so a gap in the readings puts all of them in doubt. A doubted record that still moves is stopped again, since a woken IOC may begin a held target after the first STOP.
- **Open.** No fix was tried. The second STOP moves nothing, and the bug that it guards against is worse. A fix needs a time of the last answer for each record.
- **Test:** `test_a_motor_that_is_braking_gets_one_stop_though_the_readings_had_failed`, in `tests/control/test_motor_record.py`, is an expected failure.
