# N1078: A hold kept a fit that a stopped jet had made too narrow

**State.** Fixed.

**Found by.** A run of the tests. A model traced it.

**How it showed.** After a fix of counting shifted the random draws, `test_a_holds_limits_take_in_the_jet_two_seconds_after_it` failed, in 1
of 12 seeds. The limits left out the jet until the test's end.

**Cause.** The second fit was compared with the first only by its best place. The first was about half as wide as the jet, and so too sure.

**Fix.** The second replaces the first also if it is over 1.5 times as wide. Widening all limits by half was tried first, and did not help.

**Test.** That test, unchanged, in all 12 seeds. It was not run on real processes.

**Cost.** None.

**Rank.** 2
