# N1003: a paused store misled a trial about its client

**State.** Fixed.

**Found by.** A model, when two old tests in virtual time failed after an unrelated change had shifted their timing.

**How it showed.** After a pause of the store of 2 s, a trial ended as `client_lost` though its client was there. After a long
pause, it made another turn though its client had gone.

**Cause.** Only a failed read told the runner that it had been deaf, and a read that waits for just under its timeout does not fail.
And a sign of life was dated by its arrival, however long it had waited in the store's socket.

**Fix.** Any second without a read counts as deafness. A sign of life carries the trial's own seconds, as stored when the client called.

**Test.** The two tests on a pause of the store in `tests/api/test_trial_waits.py`, which now also have a sign of life on its way.
It was not shown on real processes.

**Cost.** One more read of the store for each sign of life. During an upgrade, a trial that a new API process runs and an old one
holds ends as `client_lost`, and goes back.

**Wrong guess.** The fix of N812 was suspected first. It only moved the moment of the pause.
