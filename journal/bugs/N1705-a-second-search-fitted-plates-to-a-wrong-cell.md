# N1705: a second search fitted plates to a wrong cell

**State.** Fixed.

**Rank.** 3

**Found by.** A model that measured what the fix of N682 costs elsewhere.

**How it showed.** Of 480 plates without salt, a cell with a doubled edge indexed 57, against 3 before that fix. No release had it.

**Cause.** The second search took the plate's own circles for rings, and fitted the few layers that were left.

**Fix.** Its lattice is refused if two of its vectors also fit the peaks that were set aside. The 57 are now 4. Two other wrong cells index
87 and 19, against 95 and 18 before, and 79 and 11 with one search.

**Test.** `tests/ledger/test_rechecks.py`, `test_a_plates_own_circles_are_not_set_aside_to_fit_a_doubled_edge`, fails without it. It was not
run on real processes.

**Cost.** One pass over the peaks. It does not help with 15 spots, or beside salt: N682's cost has those figures.
