# N251: the page said "settled" before the next move could follow

- **Found by** a model that looked for why `tests/api/test_dashboard_steering.py` fails on an overloaded machine.
- **How it showed:** With results over 1.5 s late, the page said that a move had settled while it still showed the old epoch. A move that was pressed then named that epoch, and was rejected.
- **Cause:** The page waited only 1.5 s for the new epoch's result.
- **Fix:** The next move waits up to 10 s for results that show the last one. Otherwise the page says that nothing was sent.
- **Failed first:** The page held back the word "settled" until the result came. An older test rightly demands it while results stand still.
- **Test:** `test_the_next_move_waits_for_results_that_show_the_last` in `tests/api/test_dashboard_commands.py`.
- **Two races in the tests:** One counted requests 0.5 s after a click, before any need have been sent. Another took a stop's position from a result that could still be the transition's. Each now looks after the event.
- **Cost:** None.
- **Under load,** with the first fix: All 7 tests pass on two cores, also beside 8 busy loops. Beside 16 or more, 4 failed before the fix, two of them in this way. Two still do: they must
  see or stop a move of 2 to 5 s while it lasts, and results and the browser are then slower than that. One of those also failed once beside a second demo on the same two cores.
