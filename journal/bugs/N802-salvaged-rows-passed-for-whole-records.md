# N802: salvaged rows passed for whole records

**State.** Fixed.

**Found by.** A model that tested saving and had not written the code.

**How it showed.** A result counted 423 hits as saved twice, when 416 had pixels on any disk.

**Cause.** Salvage saved the rows of spoilt frames as a trimmed batch of frames, which means that the archive has the pixels.

**Fix.** It saves them as `Kind.ROWS`. Batches that 0.5.0 salvaged stay as they are.

**Test.** `tests/storage/test_two_copies.py`, `test_damage_beyond_parity_with_no_other_copy_costs_only_the_pixels_that_it_touches`.

**Cost.** None.
