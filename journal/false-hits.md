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

That still lost data. A crystal that stayed for 250 frames, as in a slow extruder, had its spots declared hot, and its later
frames were vetoed and their pixels dropped. A diffraction spot has tails, and a stuck cluster has none. So a hit in which three
spots, and one in eight, have photons outside their 3 x 3 pixels now teaches nothing. That still learnt a stationary
crystal whose spots were all faint or sharp, and dropped its pixels. Two things changed:

- **The guess no longer decides what is stored.** A frame that is a hit only with its hot peaks is stored as a hit, with all of
  them, and flagged, so that screening keeps it out of the count as it does with salt. Keeping it as a blank with pixels would
  have been a smaller change, but no export reaches blanks. The price is that twelve unmasked clusters make every frame a stored one.
- **Tails are looked for in the mean of a place's sightings** (`science/profiles.py`). Light must show on three sides of the bright
  core, which a cluster of 2 x 2 cannot give. Stationary crystals of 16 to 30 spots, of 35 to 45 photons and 0.55 to 0.9 pixels wide,
  are still hits after 1,200 frames. Spots with no tails at all cannot be told from stuck pixels, and are still learnt.

A fixed threshold for "no jet" would have thrown away every frame of a sample that has no solvent ring. The threshold is
relative to the ring's recent height, and ten hits without a ring end the state.

At first each frame was judged by its own ring, and that biased the hit rate. On 128 x 128 with 0.05 photons a pixel, a hundred strong
spots are a ring. The blanks lacked it and were left out, and 40% hits read as 100%. Taking the spots out of the radial profile would have mended
that case only: a crystal in a drop really has a ring that its blanks lack. Now earlier blanks decide, and the decision holds for the
next frame whatever it is. That costs two frames at each edge node when the jet stops, and one when it returns. The rule would
leave out just the wet frames of a source that delivers a drop every third frame, so the ring must first have been there in eight blanks
in a row, and ten hits among the frames left out withdraw that.

## Four tries at rings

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
4. **Ask whether the peaks lie on a lattice.** All of those patterns were randomly oriented. On a fixed target, plates lie
   flat, so Laue circles do recur, and vouch for each other. Of 1,000 lysozyme patterns with c along the beam, on
   256 x 256, the third try dropped 241 at a tilt of 0.1 degrees, 36 at 0.3 and 2 at 1. Radii cannot help: Laue circles are
   evenly spaced in q squared, and so are the rings of a cubic salt. Azimuths can. `science/laue.py` looks for one vector across
   the beam that fits nearly all the peaks, and needs no cell. The indexer's own survey would have cost milliseconds in the
   ledger; this costs 7 to 23 microseconds, and only for a frame that was about to be dropped.

| Log likelihood ratio that makes a crystal | Oriented crystals dropped | Salt frames counted as hits |
|---|---|---|
| 17.5 | 0 of about 11,600 | 8 to 26 in 10,000 |
| **19.5**, and 25 for plain ice | 0 of about 23,000 | 2 to 6 in 10,000; no ice frame in 71,000 |

Real CPV and LD91 patterns, small cells, and cubic cells seen only at low resolution lost nothing, before or after. A triclinic
crystal may have no short vector across the beam; that case was not measured.

The price of the third try is that the first two salt frames at each node, and rarer ones than about 1 in 200 hits, count as hits. They are
still warned about, and they do not index.

## Few spots on many rings

Twenty spots on six rings leave several alone or in pairs, and one frame cannot tell those from a weak crystal's. Counting pairs as
rings would, by a rough estimate, drop one weak pattern in 30,000. So an edge node remembers the radii of the frames that do convict
themselves, and flags a hit whose peaks lie on them (`science/rings.py`). The ledger still looks for a lattice before it drops one.

| Salt frames counted as hits, of the first 2,000 on 2048 x 2048 | One frame at a time | With known rings |
|---|---|---|
| 6 rings, 12 spots | 85% | 3.1% |
| 6 rings, 20 spots | 31% | 0.15% |
| 10 rings, 12 spots | 99% | 41% |
| 10 rings, 20 spots | 96% | 4.0% |

The last two wait long for frames that convict themselves. Among salt, none was lost of 800,000 random patterns of 12 peaks, 30,000
weak lysozyme patterns, 40,000 oriented ones, and 22,000 real CPV and LD91 patterns and their subsets of 12. Learning costs about
4 microseconds for a salt frame, and nothing while there is no salt.

The first version lost crystals in two ways:

- It left a frame as many other peaks as the single-frame test does. With 12 peaks of a crystal and 40 of salt in one frame of
  256 x 256, it dropped 95 in 20,000, where that test drops 5. It now leaves a sixth of `min_peaks`, and adds no loss.
- A cubic F cell of 180 angstrom that diffracts only to 28 has few radii. On 256 x 256 the single-frame test drops 4% of its patterns,
  and learning from those made it 36%. Known rings now count only beyond 10 angstrom. The 4% remain; on 2048 x 2048 there are none.

## Salt that no frame convicts

With 12 spots on ten rings hardly a frame convicts itself, so there was nothing to learn from. Each edge node now keeps the last
512 peaks of its weak hits, and multiplies, over a new hit's peaks, how much denser those lie at the same radius than around it.
Peaks in the very same place are not counted, or a crystal that stays in the beam would be its own powder. A hit with a product over e^16
is flagged like one on known rings, and teaches them.

| Salt frames counted as hits: of the first 100, and of the first 2,000 (two runs each, blocks of eight) | Before | Now |
|---|---|---|
| 2048 x 2048, 10 rings, 12 spots | 100%, 78% | 0, 0 |
| 2048 x 2048, 10 rings, 20 spots | 93%, 9.5% | 0, 0.08% |
| 2048 x 2048, 6 rings, 12 spots | 28%, 1.4% | 0, 0.03% |
| 256 x 256, 10 rings, 12 spots | 100%, 98% | 2%, 0.15% |

These rings are not those of the earlier table, and every frame here is salt. We expected oriented crystals to suffer, since their Laue circles recur too. None was lost
of 8,000 such patterns of 12 to 24 peaks at three distances, 4,000 randomly oriented ones, or 80,000 random patterns of 12 peaks.

## The rules of screening

Moved from the manual, as it stood before release 0.5.0.

| Warning | Found by | Effect on the counts |
|---|---|---|
| `ice`, `salt` | Far more peaks on the rings of hexagonal ice, or on any narrow rings, than chance puts there | Not a hit if over four fifths of its peaks lie there and fewer than two thirds of `min_peaks` are left, unless they, or the 16 nearest the beam, lie on a lattice, as those of a crystal with an axis along the beam do. Unless it is plainly ice, two other recent hits must have looked alike. A frame with too few spots to show rings by itself is judged by the radii of the hits before it, beyond 10 angstrom: at most a sixth of `min_peaks` may lie elsewhere. It is still stored and indexed, and a lattice makes it a hit. Beside 30 spots of salt, the built-in indexer finds 86% of simulated plates of 15 spots, 99% of 18 and all of 20; 7% of the first kind are neither hits nor indexed |
| `streak` | Lines of light, or most peaks on one or two lines through the beam | The line gives no peaks; its knots count like ice, whether they move or stay |
| `detector`: hot pixels | A peak that keeps coming back in one place | It does not count towards `min_peaks`. A frame that is a hit only with such peaks is stored whole, so twelve stuck clusters make every frame cost as much as a hit until you mask them. `beamloop status` gives the places |
| `detector`: pedestal drift | Pixels no longer lie at whole numbers of photons, starting from zero, on the whole detector or on one panel | None: the background takes it up |
| `detector`: dark module | A block of 256 x 256 pixels gives only flags, or under a tenth of the background | None. Fewer peaks lower the hit rate |
| `jet off` | In two blanks in a row, a steady solvent ring has fallen under 30% of its recent height, at a distance where the detector can see it. Once no trace of it is left, it is judged by its greatest height, which shows a jet that has drifted out of the beam | The frames that follow, hits and blanks alike, are left out of the rates until a blank shows the ring again, or ten hits with no such gap show that sample still comes. Drop-outs that recur enter verdicts |
| `jet unknown` | A weak ring is left, but the crystals stopped when it fell. Or a lane or node has seen no ring since it started, and no hit in 100 frames (in 1,000 after its first, and until its tenth) | As for `jet off`, until a ring or a hit shows the sample |
| `beam off` | The beam monitor reads zero | The frame is left out of verdicts |

Each lane and each edge node learns hot pixels, the height of the solvent ring, whether salt or streaks recur, and where the salt's rings lie, from its own frames, afresh after a restart or, except for the ring, a change of
settings, and writes its conclusions into the rows. A recount therefore agrees. On a detector that is tilted, or whose panels lie at different
depths, it also learns from the salt's rings how far away the detector is. After a move, that takes up to about 100 hits.

| A peak in one place that is | Is hot after |
|---|---|
| A bright, sharp-edged cluster, in frames that hold little else | 4 sightings. A block of frames is learnt before it is judged, so blocks of 8 or more let none through |
| Bright, in frames that are not hits; or a single pixel in any other hit | 12 sightings |
| Faint, or in hits whose spots have no clear tails. With `lone_pixels`, single pixels count as such spots in a hit that repeats the one before it | About 250 sightings, if it is in more than one frame in eight |
| In hits whose spots have tails, as a crystal that stays in the beam gives. Faint or sharp spots show theirs in the mean of their sightings, down to half a pixel across | Never |

A place recovers within 1,500 frames once it goes dark. A frame's own pixels never decide whether it is left out as
`jet off`, because a crystal can give a hit a ring that the blanks lack. So single frames that miss the jet count as
blanks. Ten hits during `jet off` end it, unless they are far rarer than before. So does a ring that stays over 5% of its greatest height for 320 frames, unless the crystals
stopped when it fell. Drift can be seen only where single photons are resolved, and a drift of whole photons only on a
background of under two photons a pixel.
