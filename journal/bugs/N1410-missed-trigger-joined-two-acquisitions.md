# N1410: a missed trigger joined two acquisitions, or masked the sound module

**State.** Fixed.

**Rank.** 2

**Found by.** A model, from a tester's lead.

**How it showed.** One of two modules missed the last trigger. The next acquisition went into the same run, 100 frames for 50. After an earlier miss, the next acquisition masked the sound module.

**Cause.** The lowest first number decided both, and it is that of the module which has fallen behind.

**Fix.** An acquisition begins when any trusted port begins one, and none carries on (N1066). In a tie the higher first number wins.

**Test.** `test_the_module_that_missed_a_trigger_is_the_one_that_the_next_acquisition_masks` in `tests/adapters/test_jungfrau_acquisitions.py`, seen to fail before. It was not run on real processes.

**Cost.** None.
