# N3641: inherited watermarks were too young

**State.** Fixed.

**Found by.** A model that read every step of the age's proof before tightening it. It was seen only in virtual time.

**How it showed.** After an outage of the store, a new agent commits the changes that its predecessor could not. With a third agent silent, their watermarks gave the counter's reading as 9.55 s old, where it was 9.86 s old.
Results could then state too low an age. A pause of the successor would have added its whole length.

**Cause.** The predecessor says how long ago it made each change. The successor counted back from the moment at which it had heard all rivals and read the store.

**Fix.** It counts back from the moment at which it began to ask (`control/agent/agent_leader.py`).

**Test.** `test_the_wait_for_a_silent_rival_counts_in_the_age_of_inherited_counts` in `tests/control/test_store_outages.py`, seen failing.

**Cost.** None.

**Rank.** 3
