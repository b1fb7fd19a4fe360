# N1153: a step of the pedestal passed for beam

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Without a monitor, and with the middle modules 0.02 to 0.1 photon high, a closed shutter was called worse. A fix of N668
had caused it.

**Cause.** That fix took any fall from the inner to the outer pixels of a panel for scatter from air, if the pixels were skewed. Rounding
and warm pixels skew them too.

**Fix.** That part of N668's fix is undone. A missing verdict, with the warning `jet off`, is the milder bug.

**Test.** `test_a_pedestal_that_is_higher_in_the_middle_does_not_show_beam` in `tests/science/test_light.py`. The undone fix's own assertion
went with it.

**Cost.** A stopped jet on faint scatter gets no verdict, as before.

**Rank.** 2  **Tried.** Measuring the fall within tiles passed the new test, but missed true scatter in three cases of four.
