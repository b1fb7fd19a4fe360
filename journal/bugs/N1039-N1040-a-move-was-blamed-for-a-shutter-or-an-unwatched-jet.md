# N1039-N1040: a move was blamed for a shutter or an unwatched jet

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** Without a monitor, a shutter that closed at an idle move gave "Worse: no jet". So did a jet that had stopped 25 s before
the move, while the beam was off.

**Cause.** The first fix of [N668](N668-a-move-that-stops-the-jet-has-no-verdict.md) took dark frames for beam, and passed over time without beam.

**Fix.** That fix was undone. In the second, the ledger counts the dark frames of each slice in an epoch's first five minutes, and only lit slices show that the jet is gone.
All other time counts towards the span in which the jet may have stopped. The counts lie among the book's findings, since a new field of `SLICE` would have voided every checkpoint.

**Test.** In `tests/verdicts/test_stoppage.py`, `test_a_shutter_that_closes_at_a_move_is_no_stopped_jet` fails without the dark counts, and
`test_a_jet_that_stopped_unwatched_is_not_put_down_to_the_move` without the bound on that span. Both of the finder's scripts pass on real processes, also with the move first and with the detector disarmed.

**Cost.** A move that is made with the beam off for longer than the wait gets no verdict if the jet is gone afterwards.
