# N1150: `enough` gave up on a busy ledger

**State.** Fixed.

**Found by.** CI. A model traced it.

**How it showed.** On two full cores, the tutorial's `beamloop enough` took 38 to 41 s. On slower ones it ended after 60 s with "No
prediction". That failed the tutorial's test in CI. Release 0.5.0 is as slow.

**Cause.** The crystals were read one stretch after another. Each takes some twenty turns of the ledger's event loop, and a turn took 0.1 to
0.3 s. So the wait grew with the number of epochs.

**Fix.** Eight stretches are read at once. Each reader rests eight times as long, so the most stretches a second are as before. On real
processes it now takes 18 s, and 25 s with a busy loop on the same two cores (single runs).

**Test.** `test_the_waits_for_many_epochs_do_not_add_up` in `tests/ledger/test_completeness.py`, seen failing. The tutorial's test is
unchanged.

**Cost.** Up to eight stretches' work falls in one turn of the loop. Not timed.

**Rank.** 2  **Tried.** The demo at 600 frames a second, for 1,000, used nearly as much processor time, so its rate stays.

**The demo's load.** It left two cores no time to spare, so other questions to the ledger could time out too. Its cost was by the block, so its lanes now send every 50 ms, for 12.
Its frames are up to 38 ms older. With that, `enough` took 8 s.
