# N168: a bare confirmation forgot after 32 epochs

- **Found by** a model that tested the clients on real processes, and had not written the code.
- **How it showed:** With short series, `steer --confirm` vouched for a colleague's request that had replaced the user's own a minute before.
- **Cause:** It looked back 32 epochs, and each series is one.
- **Fix:** It looks back as far as the terminal's own last request or confirmation, or else through the whole history.
- **Test:** `test_a_bare_confirmation_is_refused_however_many_series_have_passed` in `tests/api/test_client_steering.py`.
- **Cost:** It may fetch every epoch. A new terminal must name the value of another's request if the experiment has had an earlier one.
