# N1605: a note could hold control characters

**State.** Fixed.

**Rank.** 3

**Found by.** A model that read the code, as a lead.

**How it shows.** A `leave_out` note with ESC was accepted, and a colleague's terminal might obey it.

**Cause.** Only its length was checked.

**Fix.** The agent refuses it.

**Test.** The refusals in `tests/ledger/test_left_out.py`.

**Cost and limits.** Notes that are stored already stay as they are.
