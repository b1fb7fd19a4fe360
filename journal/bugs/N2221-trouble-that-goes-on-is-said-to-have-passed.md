# N2221: trouble that goes on is said to have passed

**State.** Open. No fix has been tried, and there is no test yet.

**Found by.** A model that tried to break the fixes after 0.6.0.

**How it showed.** On real processes, the jet stayed off and the beam went off too. `jet off` then became an `earlier` warning, and left `/metrics`. A steady streak in 1.3% of the frames was said to have passed 7 times in 40 s.

**Cause.** Since N2010, a warning goes by the last seconds alone. Frames without beam say nothing about the jet, and a share near its threshold crosses it by chance.

**Two lesser finds.** The result PV stays MINOR for an `earlier` warning (N2222, by reading `adapters/result_pv.py`). On four overloaded cores, advice took 107 s after a ledger was killed, and the jump was meanwhile blamed on `second_cell` (N2223).
