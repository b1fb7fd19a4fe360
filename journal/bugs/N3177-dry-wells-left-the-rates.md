# N3177: a chip's dry wells silently left the rates

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** The hit rate was 39% where 22% of the frames with beam were hits.

**Cause.** `delivery = "chip"` only muted the warning. The frames were still marked as without jet.

**Fix.** On a chip, no frame is marked so. A dry well is a blank like any other.

**Test.** `tests/shots/test_chip_system.py`. The case `chip_hit_rate_hides_the_empty_wells` passes: 22.6% and 22.6%.

**Cost.** A chip's ledger counts its epochs anew after the upgrade. A shutter that closes behind the monitor now lowers a chip's hit rate, as an empty row does.
