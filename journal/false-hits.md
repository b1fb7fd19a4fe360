# Keeping ice, streaks and stuck pixels out of the hit count

## The problem

Ice, salt, streaks and stuck pixels all make peaks. They must not count as hits, a recount must agree with what was published,
and no crystal may be lost to the attempt.

## Where each judgement is made

What needs the distance (the rings of ice, whether the solvent ring is on the detector) is a pure function of a row, its
peaks and its epoch, which the ledger calls. What needs memory (a pixel that keeps coming back, a ring that has gone) is learnt
by each edge node and written into the row as a fact. Memory in the ledger would have made counts depend on the order of arrival.

Shape alone cannot tell a stuck cluster from a sharp spot, and recurrence alone cannot tell it from a crystal that stays in
the beam. So the evidence is weighted: 4 sightings for sharp-edged clusters in an otherwise empty frame, 250 for a spot in a hit.
A block is learnt before it is judged, so 20 stuck clusters give no hit at all. Faint spots first counted as fast as bright ones,
and a noise peak in a background that the simulator reused then raised a hot-pixel warning.

A fixed threshold for "no jet" would have thrown away every frame of a sample that has no solvent ring. The threshold is
relative to the ring's recent height, and ten hits without a ring end the state.

## Three tries at rings

1. **Set ring peaks aside when they exceed chance; drop the hit if too few are left.** On 2,000 to 4,000 simulated frames for each
   kind of event it lost no crystal and passed no artefact. Drills of 100,000 hits then came up one hit short. The sample had been
   far too small to see a rate of 1 in 60,000.
2. **Demand four fifths of the peaks on rings.** We guessed that weak patterns were lining up by chance, and tested 1.6
   million of the weakest: 2 were dropped. But drills still lost about 1 hit in 100,000. The guess was wrong. Printing
   the radii of the dropped frames showed strong patterns, of 17 to 79 spots, all on a few circles: with the beam along a crystal
   axis, the Laue zones are concentric. That was 14 of 3.1 million patterns, and no test of one frame's radii can tell it from salt.
3. **Demand that it recurs.** An edge node flags its rows once three different hits among the last few hundred have looked
   like this, and only flagged rows are discounted. Ice on two or more of its known rings needs no witness.
   Of 12.8 million clean simulated patterns, 88 looked like salt, and none was dropped.

The price is that the first two salt frames at each node, and rarer ones than about 1 in 200 hits, count as hits. They are
still warned about, and they do not index.
