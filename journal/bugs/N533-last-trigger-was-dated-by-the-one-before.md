# N533: a last trigger during a change of agent was dated by the one before

- **Found by** a model that reviewed the fix of N472 on real processes, and had not written it. That fix caused it.
- **How it showed:** A series rested for 30 s. Its last trigger came while the agent restarted, and was dated 30 s early.
- **Cause:** A successor took the counter's last rise for its last reading.
- **Fix:** The agent notes in its head that the counter rests. A successor then dates new frames as late as they can have come.
- **Test:** `test_a_last_trigger_during_a_change_of_agent_has_its_clock_time` in `tests/control/test_dating.py`. The original case ran again on real processes.
- **Cost:** A new field in the agent's head, and a write of the head when the counter has rested for 2 s or goes on.
