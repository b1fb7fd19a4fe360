# N102: short series outran every Stop

- **Found by** a model that tested the core on real processes, and had not written the code.
- **How it showed:** With series of 0.5 s and an edge disk that took 0.4 s a sync, `steer --stop` reached the motor after 16 s and 15 rejections, and
  once not at all.
- **Cause:** Each series opens an epoch. A client learns its number from a rejection, which must be committed first, so each new stop was outdated
  again.
- **Fix:** A stop that is sent again says `across_series`. It then holds for later epochs in which nobody has moved anything. A stop without that is
  rejected as before.
- **Test:** `tests/control/test_stop_across_series.py`, and `test_a_stop_ends_although_each_reply_is_outrun_by_a_new_series` in
  `tests/api/test_client_steering.py`.
- **Cost:** One more field of a command, which is stored with it.
- **Attempts that failed:** None was built. A stop for any epoch at all would halt a colleague's later move if it arrived late, and accepting every
  such stop would break the fifth promise.
