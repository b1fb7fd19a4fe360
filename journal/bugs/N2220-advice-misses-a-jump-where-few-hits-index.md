# N2220: advice misses a jump of the beam where few hits index

**State.** Fixed.

**Found by.** A model that tried to break the fixes after 0.6.0.

**How it showed.** Real peak lists (ld91 and cpv) were mixed with hits without a lattice, shifted by 6 or 12 pixels, and given to the advice's check. That was not run on a cluster.

| Hits that index | Hits in a check | Jumps noticed, of 48 |
|---|---|---|
| 18% | 16; 30; 80 | 0; 3; 39 |
| 44% | 16; 30; 40 | 20; 45; 48 |
| 100% | 16 | 48 |

**Cause.** The check of N2003 takes too few hits to be able to fail, and then dates the old advice as fresh.

**Fix.** A check waits for as many hits as held 16 crystals when the advice was made, and fails if fewer than five of them index. Before, a check with too few crystals to
place the detector passed. The finder saw no false alarm in 640 checks of that size. The second rule matters where the advice itself rests on few crystals: against 4 of 25,
even none of 100 is not rare enough for Fisher's test.

**Test.** `advice/analysis::a_check_tells_a_jump_from_none_where_few_hits_index` and `ledger/advice::a_check_waits_for_enough_crystals_where_few_hits_index`.

**Cost.** Checks come less often where few hits index, and the summary gives their age. They keep to 2% of a core.

**Rank.** 1
