# 2.2: a cell that could not be read ended every ledger

**Found by.** A model that tested 0.3.0 on real processes and had not written the code. The rounding variant came from a
model's review of the design.

**How it showed.** A cell with a line missing, given with `confirm` or by the gateway, or one that rounding put past its
lattice's limit, ended every ledger for good. A CRYST1 record outside ASCII ended the agents (N11).

**Cause.** Only a cell that came with `set` was parsed, and never as it would be stored.

**Fix.** `storable_cell` parses a text and its rounded form, for commands, `reindex`, the gateway and the cell file. A
gateway's bad cell gives a warning, and a new sample then has none. A stored cell that cannot be read is read as none.

**Test.** `tests/control/test_unreadable_input.py` and `test_generated_input.py`. `tests/releases/test_poisoned.py`
opens a folder that 0.3.0 itself had poisoned.

**Cost.** None.
