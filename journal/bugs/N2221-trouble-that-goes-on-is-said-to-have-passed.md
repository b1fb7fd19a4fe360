# N2221: trouble that goes on is said to have passed

**State.** Fixed, and so is N2222.

**Found by.** A model that tried to break the fixes after 0.6.0.

**How it showed.** On real processes, the jet stayed off and the beam went off too. `jet off` then became an `earlier` warning, and left `/metrics`. A steady streak in 1.3% of the frames was said to have passed 7 times in 40 s.

**Cause.** Since N2010, a warning goes by the last seconds alone. Frames without beam say nothing about the jet, and a share near its threshold crosses it by chance.

**Fix.** The last seconds are now the last ones with beam. Trouble has passed only when three times its recent count would still raise no warning.
Summing every window by itself, to skip each one without beam, was written first and dropped: its cost grew with the epoch's length at every result.

**Test.** `ledger/insights::seconds_without_beam_do_not_show_that_the_jet_is_back`, `::a_share_that_dips_below_the_level_of_a_warning_has_not_passed`, and
`api/scans_and_pv::the_pv_has_no_alarm_for_trouble_that_has_passed`. The run on real processes was not repeated.

**Two lesser finds.** The result PV stays MINOR for an `earlier` warning (N2222, by reading `adapters/result_pv.py`). On four overloaded cores, advice took 107 s after a ledger was killed, and the jump was meanwhile blamed on `second_cell` (N2223).
