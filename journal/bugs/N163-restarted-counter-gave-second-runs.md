# N163: a restarted counter's old series got second runs

- **Found by** a model that tested the connectors on real processes, and had not written the code.
- **How it showed:** A gateway restarted and listed its 101 armings again, without their runs. Each got a second run: 5,872 frames were taken, and 10,940
  captured. This came with the fix of N114.
- **Cause:** While no series had a run, a reading began with the oldest. The agent remembers only 64 ids, and took older ones for new series.
- **Fix:** `ReadCounter` names the series that the agent has come to, and a reading begins at most 31 series before it.
- **Failed attempt:** Treating that series as one that has its run moved the list on before the earlier ones were told theirs. N114's test showed it.
- **Test:** `tests/control/test_waiting_series.py`.
- **Cost:** One more field in `ReadCounter`, which older gateways ignore. Series more than 31 before the current one are not told their runs again.
