# N541: a stall of a second kept a long replay from ending

- **Found by** a model that reviewed the fix of N427.
- **How it showed:** A replay of over 393,216 frames, whose edge nodes stalled for 1 s, ended epoch 0 and then waited for it to hold every frame.
- **Cause:** The agent held a replay's counter to the declared rate, as it does a detector's. It doubted each rise of over 1,024 frames, and ended the epoch if none of them was saved in time. N427 had the same cause, and its fix made the rises that large.
- **Fix:** A replay marks its series as `recorded`. The agent doubts no rise of such a series and notes no pauses in it. The counter gives the frames that were sent again, in place of N427's steps.
- **Test:** `tests/adapters/test_long_replay.py`. It replaces N427's test of those steps, with the same lengths and paces and two more, and now drives the agent's sequencer. Five of its six cases fail without the mark. The case passes on real processes.
- **Cost:** `Series` has a new field, which is false unless given. A replay's frames are dated from its start at the declared 100 Hz, and not by when they were sent.
