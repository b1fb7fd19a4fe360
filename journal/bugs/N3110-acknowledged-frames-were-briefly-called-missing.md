# N3110: acknowledged frames were briefly called missing

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** After an outage of the agent, the epoch that had been open was published with its last frames missing, until the ledger got round to their rows.

**Cause.** Expiry moved up to the counter's reading whenever that left no frame missing. But it could look only at the frames that the map had reached. Those beyond expired as soon as
the map brought them, while their rows still waited for their turn.

**Fix.** Expiry never passes the end of the map.

**Test.** `test_saved_frames_that_the_map_reaches_late_are_not_called_missing_while_they_wait_their_turn` in `tests/ledger/test_missing.py`. The case
`core/agent_outage_calls_acknowledged_frames_missing` passes.

**Cost.** None.
