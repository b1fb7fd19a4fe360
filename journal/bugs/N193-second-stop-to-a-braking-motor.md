# N193: a braking motor got a second stop, and a stop that had not arrived exited with 0

- **Found by** a model that reviewed the fix of N141 on real processes, and had not written it.
- **How it showed:** While another record's IOC had been away for over 1 s, a healthy motor that was still braking got STOP twice, about 0.13 s apart.
  `steer --stop` said that not every motor was reached, and exited with 0.
- **Cause:** A gap in the readings puts all records in doubt, since a woken IOC may begin a held target after the first STOP. Any motion was taken for that.
- **Fix:** A motor is not stopped again while it has the target that its monitors showed it moving to before the first STOP. `steer --stop` exits with 3 unless it sees the stop arrive.
- **Test:** `test_a_motor_that_is_braking_gets_one_stop_...` in `tests/control/test_motor_record.py`, whose record now tells its monitors that it moves, and
  `test_a_stop_that_is_not_seen_to_reach_every_motor_exits_with_3` in `tests/api/test_client_steering.py`. It also ran on real processes, with two caproto IOCs.
- **Cost:** None.
