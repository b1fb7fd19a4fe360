# N3571: a halt that failed counted as carried out

**State.** Fixed.

**Found by.** A model that tested the fix of N3141 on real processes.

**How it showed.** An edge node was paused, so a stop went out as a halt. The site's `stop` raised an error once. The stop was
then accepted without a failure, and the motor ran on.

**Cause.** The gateway noted a halt before it carried it out. So its retries were skipped, and since N3141 the ordered stop too.

**Fix.** It notes a halt only once `stop` has returned.

**Test.** `control/halts::a_halt_that_the_controller_has_failed_to_take_does_not_stand_in_for_its_stop`.

**Cost.** None.

**Rank.** 2
