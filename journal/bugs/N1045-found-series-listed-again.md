# N1045: a found series that was listed again mislabelled frames

**State.** Fixed.

**Found by.** A model that tested the core after this round's first fixes.

**How it showed.** An agent found a series by its saved frames and accepted a move. When the gateway listed it again, up to 1,118 earlier frames
counted under the new setting.

**Cause.** The time without the series was doubted before its real id was joined to the found run.

**Fix.** The ids are joined first. A series that only saved frames tell of also vouches for the age of no later frame.

**Test.** `tests/control/test_runs_without_agents.py`, `test_a_found_series_that_is_listed_again_after_a_move_puts_no_frame_under_the_new_setting`,
seen failing without the fix. The case passes on real processes.

**Cost.** None.
