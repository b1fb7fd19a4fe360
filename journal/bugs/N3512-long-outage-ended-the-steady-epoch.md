# N3512: a long outage of saving ended the steady epoch

**State.** Fixed.

**Found by.** A model that tested the fix of N3101 on real processes.

**How it showed.** No edge node ran for 200 s, and nothing moved. The steady epoch stopped after 116 s, and 3,328 frames that were saved later lay in `leap` transitions.

**Cause.** The agent remembers 4,096 rises of the counter, and dropped the oldest. Those around the newest saved frame are the ones that tell the counter's excess.

**Fix.** When they would be dropped, the newest rise is replaced instead.

**Test.** `test_a_steady_epoch_follows_the_counter_through_a_long_outage_of_saving`. The finder's script gives no `leap` transition.

**Cost.** None.
