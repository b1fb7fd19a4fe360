# N2660: the page said "Moving…" beside a Stop that had found the motors at rest

**State.** Fixed.

**Rank.** 3

**Found by.** `test_the_page_says_that_a_stop_which_was_held_up_came_too_late`, once, in a run of all tests.

**How it showed.** "Stop came too late" or "The motors have stopped" stood below "✓ Accepted. Moving…" for up to 0.3 s, and for 1.5 s more if results were late.

**Cause.** Each command's line asked about its own command, every 0.3 s. Stop asked about the move too, but kept the answer to itself.
A line also kept its old words while it waited for results that showed the new setting.

**Fix.** Every answer about a command goes to that command's line, whoever asked. Stop asks about the page's open commands before it gives its own outcome.

**Test.** `test_no_line_says_moving_once_a_stop_has_found_the_motors_at_rest` holds the move's own question back. Both of its cases failed before.
Four other browser tests read a changing page once, or waited for words that stand for only a moment. They now wait for the final state.
