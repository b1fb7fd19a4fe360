# Giving up early on ice

## The problem

Ice lies at high resolution, which needs the finest grid, and never gives a lattice, so every search ran to its end. A frame of ice took the indexer about ten times as long as a hit, and the ledger's screen
thirty times ([N2023](bugs/N2023-frames-of-ice-swamped-the-indexer.md)). With ice on 80% of the frames, one slot did not index the true hits of a 1,250 Hz detector.

The limit: no crystal that indexed before may be lost. The fit accepts five sharp peaks, and a plate that lies across the beam has all its spots on circles, like a powder.

## The indexer

Each option ran on the same 300 made-up frames of each kind, beside the old code, on a busy machine. "Lost" frames indexed before, and no longer did.

| Option | Ice, ms | With six strays, ms | Lost |
|---|---|---|---|
| Before | 1.8 | 2.8 | |
| Search only the peaks off the rings of ice first. Give any frame with four peaks in five on rings only the least effort | 0.016 | 0.46 | 1 of 300 clean plates, 4 of 900 aligned crystals beside salt or ice, 5 of 300 crystals of six spots |
| Give up on ice, or use the least effort, only with at most two other peaks | 0.015 | 3.3 | None |
| Also search first among the peaks that are not on crowded rings of ice | 0.015 | 0.49 | 2 of 900 weak crystals |
| **Also search first among both of those sets of peaks** | 0.017 | 0.60 | None of 4,200, nor of 548 real frames |

If a first search finds a lattice, the frame is indexed exactly as before. So the answers were equal byte for byte. Salt on three full rings went from 2.5 to 0.2 ms.

**Those frames chose the rules, so new ones were drawn.** Of about 4,200 crystals, two were lost: one of 295 with six spots beside ice, and one of 300 aligned crystals beside salt. So the limit is nearly kept, and not quite.
The second comes from the least effort, and would go if salt were left slow.

**Salt on many thin rings is as slow as before,** at 2.2 ms. One frame cannot tell it from a weak plate beside salt. The rings of earlier frames could, but an outcome must follow from its own peaks.

A wrong guess: that a crystal needs eight to ten peaks, so that frames with fewer beside the ice are hopeless. Five sharp ones indexed 95 times in 100.

## The screen

It tries about 37,000 vectors across the beam, to tell a plate from a powder.

| Option | A frame of ice in the simulator, ms | Findings |
|---|---|---|
| Before: one trial at a time, with 16 peaks in a vector | 0.152 | |
| 32 trials at a time in 16-bit integers | 0.051 | The same |
| A sieve with a bit for each of 512 trials, and 16 sectors of a turn | 0.034 | The same. With 32 sectors it was slower |
| **The sieve, and no search in a frame of nothing but ice on three rings or more** | 0.005 | The same in these frames. A chance fit, about one in a million by the evidence needed, would differ |

A crystal's frame takes 0.005 ms. Since the last step can change a finding, it is rule 4 of the screening, which only new experiments use. Salt, and ice with strays, have the sieve alone, and take a fifth of what they did.

## Screened frames go behind hits

Within a slice the order is fixed, since tallies rest on it ([screened-frames-in-the-yield.md](screened-frames-in-the-yield.md)). All hits lie in the first quarter of the screened frames' keys. So backfill first takes every slice that far, and the
other three quarters only when no hit is left. That matters most with a slow indexer. It holds among the epochs that are awake: the ice of an old epoch still goes before the hits of one that rests.
