# N2220: advice misses a jump of the beam where few hits index

**State.** Open. No fix has been tried, and there is no test yet.

**Found by.** A model that tried to break the fixes after 0.6.0.

**How it showed.** Real peak lists (ld91 and cpv) were mixed with hits without a lattice, shifted by 6 or 12 pixels, and given to the advice's check. That was not run on a cluster.

| Hits that index | Hits in a check | Jumps noticed, of 48 |
|---|---|---|
| 18% | 16; 30; 80 | 0; 3; 39 |
| 44% | 16; 30; 40 | 20; 45; 48 |
| 100% | 16 | 48 |

**Cause.** The check of N2003 takes too few hits to be able to fail, and then dates the old advice as fresh.

**A likely cure.** Take as many hits as hold 16 crystals. There was no false alarm in 640 checks.
