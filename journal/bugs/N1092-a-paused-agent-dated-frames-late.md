# N1092: a paused agent dated frames late

**State.** Fixed.

**Found by.** A model that tested the core.

**How it showed.** After about one pause of 5.5 s in ten, frames of a final epoch were dated 5.5 s late.

**Cause.** The agent was paused between asking the counter and counting its answer, and dated that by the time at which it woke.

**Fix.** A reading that was asked for over 2 s ago is dropped, and the counter is read again. No two in a row are dropped.

**Test.** `control/dating::a_reading_that_a_paused_agent_has_held_dates_no_frame`, which failed first. The finder's case depends on chance, and passed
in its one run before the fix.

**Cost.** None.

**Rank.** 3
