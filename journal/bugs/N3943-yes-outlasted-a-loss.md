# N3943: the first screen stayed green for 3 s and more after a loss

**State.** Fixed.

**Found by.** The checker of the first screen (`sim/checks/first_screen.py`) in seed 10000500, and a model that read
the code.

**How it showed.** The answer stayed Yes for 2.9 s after frames began to be lost. A loss under 1% kept it until the
resend window had passed. So did any loss under 10% while results were stale, and the page kept a Yes for 6 s without
news. The total of hits without pixels was that of the worst outage, not the sum.

**Cause.** A Yes and a critical condition rested on the same windows, which must be 2 s old, and on one look a second.
The edge nodes' rate of saving passed for evidence, although it cannot show a small loss.

**Fix.** A Yes is checked again for every question. It needs a fresh result, and no absent frame in any recent window
that ended over 0.7 s ago. The page asks every 0.4 s, and drops a Yes after 1.5 s without an answer. Hits without pixels
are added up by epoch.

**Test.** `tests/api/test_losses.py`: `test_a_yes_ends_within_a_second_of_the_window_that_lacks_a_frame`,
`test_a_yes_is_taken_back_between_two_looks` and `test_the_pixels_that_two_outages_have_cost_add_up`. Every drill, and
every seed whose hundreds digit is 5, runs the checker.

**Cost.** While results are stale, or frames are over 0.7 s late, the answer is "Not known" although all may be saved.
