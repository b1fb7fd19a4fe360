# Near misses: what is kept is more than what is counted

## The problem

One decision, "is this a hit?", settled both what counts and what is stored. Three bugs came from that:
`min_peaks=150` discarded 545 of 545 crystals without a warning (`bugs/` N2002), a lane that was cut off discarded the hits of a lower
threshold (N610), and a turn of the energy by hand left weak hits as blanks (N609). Earlier cures made doubtful frames hits, which
spoilt the hit rate, and were taken out again.

## The decision

A third state: a frame that counts as a blank, and keeps its peaks and pixels. `science/reduction/near_misses.py` finds them,
`edge/sending/near_miss_policy.py` says when they give way, and `docs/reference/reduction.md` has the rules.

### How a row says so

| Option | What follows in a ledger of 0.6.0 | |
|---|---|---|
| `HIT` with `HOT_PIXELS`, as a prototype had it | Its results are right, but its glimpses count such a row as a hit, and its export writes it among the hits. A near miss and a true hit of one frame rank alike, so the checksum could choose the near miss and lose the hit | Found by reading; not built |
| Peaks and pixels without any flag | Screening looks at the peaks. A row that it takes for ice is indexed, and a lattice then makes it a hit | Found by reading; not built |
| A new flag | No bit is free. It would need a new stored format, and so would not work until a whole cluster is upgraded | Not built |
| `HOT_PIXELS` without `HIT` | No release has written that. Screening skips its peaks, and everything that looks for hits looks at `HIT` | Chosen |

The warning must tell frames that the defaults accept from weak patterns that were kept in an outage. That takes bit 7, which means
nothing in a row that is not screened, and the last free bit of an entry's facts.

### Searching without the mask

A mask changes the background's estimate, so one search cannot serve for both the masked and the unmasked frame. And nearly every
beamline has a mask, so searching every blank twice would halve the usual frame rate. But a hit has 12 peaks, and a small mask cannot hide them all. So a frame is
searched again only if it shows as many peaks as the weakest hit would, with a chance of 1 in 10,000 of showing fewer. That is 6 peaks for a beamstop with 0.2% of bad
pixels, and 0 once about half is hidden.

The hidden share of the whole detector would be the wrong measure: a mask on the centre hides few pixels and all the spots of a weak
crystal. So the worst disc around the beam decides. With discs down to 1/64 of the detector, a beamstop of 100 pixels' radius in 2048 x 2048 would have doubled
the cost of each blank, by arithmetic. The smallest is therefore 1/32.

A first version left out peaks that seem to be stuck pixels, so that masking those would save room. Tests that sent one pattern again and again then lost it after two frames:
a crystal that stays in the beam can look stuck, and the defaults keep it. Such frames are now kept, but give no warning.

Under too high a threshold no frame looked like a crystal to the search for stuck pixels, so spots that recurred were learnt 20 times too fast. It now goes by 12 peaks at most.

### Doubt

The prototype had one rule for nodes (no agent for 1 s) and one for lanes (no node). A lane in a cut-off rack hears its nodes, and so needs their doubt too.
Each node now says how long its agent has been silent, and both follow one rule: no word of an agent for 1 s.

The search at a lower energy still runs always, as in 0.6.0. Running it only in doubt would leave the first second of an outage open, since a lane holds frames for only 0.25 s.
Its near misses keep the knob's energy in their rows, and only their pixels are counted at a lower one. Rows with the lower energy gave wrong hit rates (`bugs/` N2102).

### The bound

Ten minutes of crystals at 60% hits and ten minutes of noise in every frame look alike to a reducer, so no fixed share tells them apart.

| Option | Why, or why not |
|---|---|
| A fixed share of the frames, such as 5% | Loses most crystals of a good sample |
| An allowance of time alone | Fifteen minutes of every frame is more than the worst surge, and would cost hits |
| Giving way under load alone | Where the hardware keeps up, a shift of noise fills the archive |
| Both, and half of the edge's disk | Chosen, and the only one built. Twelve hours of noise store 4.1% of the frames |

The allowance belongs to a reducer, so each setting has its own. One that was shared would let an hour of noise use up the protection against the next mistake.
A script that changes a threshold every few minutes is then bounded only by load and disk.

A record that the lane has freed and makes again may now keep other near misses. The lane compared the two records' pixels, and would have given up the block with its hits.
That check dated from when only a sample of the raw pixels was hashed, and is deleted.

### What was not deleted

`edge/settings/doubts.py` searches late frames with the settings that have been replaced. Near misses cover its cases of a raised threshold and a new mask.
They do not cover a new calibration or geometry, or an earlier `false_peaks` or `lone_pixels` that was looser than the default. And late frames come as a backlog, which is just when near misses give way. So it stays.

## Measurements

All on a busy machine, where runs of one program differ by up to 20%. Frames are a JUNGFRAU's, 2048 x 2048.

| CPU time of a blank, in ms: medians of three alternating runs | 0.6.0 | With near misses |
|---|---|---|
| Default settings | 2.03, 2.06, 2.10 | 2.01, 2.23, 1.89 |
| The same at 256 x 256 | 0.205, 0.209, 0.201 | 0.211, 0.205, 0.192 |
| A beamstop and bad pixels masked | 1.85, 1.88, 2.14 | 2.10, 1.55, 2.19 |

With default settings, no mask and no doubt, the new code is one `if`. Under the small mask, switching near misses off and on within one process showed 7% (2.13 and 2.29 ms).
That was a dozen array operations on cold caches. An early return for frames with too few peaks brought it to 1.5% (1.99 and 2.02 ms).
The second finder adds 0.4 s to building a masked reducer, and 37 MB. These are the other cases, in milliseconds of one core, from `python -m benchmarks.edge.near_misses`:

| Settings | Blank | Crystal with 25 spots |
|---|---|---|
| Default | 2.0 | 6.7 |
| Default, while no agent is heard | 2.0 | 6.9 |
| A beamstop and bad pixels masked | 2.5, of which near misses take under 0.1 | 7.8 |
| `min_peaks = 150` | 2.0 | 6.7 |
| The same, while hits come first | 1.7 | 1.8 |
| `false_peaks` below the default: every blank is searched twice | 3.3 | 6.6 |
| Three quarters masked: every blank is searched twice | 4.4 | 18.5 |
| The same, while hits come first | 2.2 | 3.8 |

On real processes, at 200 Hz, for 10 s each, with the exported frames compared with the sender's own list:

| Setting | Crystals | Hits | Near misses exported | Absent |
|---|---|---|---|---|
| Default | 379 | 379 | 0 | 0 |
| `min_peaks=150` | 401 | 0 | 401 | 0 |
| The central 59% masked | 411 | 408 | 3 | 0 |
| The central 78% masked, in a second run | 338 | 178 | 160 | 0 |
| `min_peaks=60`, `false_peaks=1e-9` | 386 | 306 | 80 | 0 |

A flood, with the whole cluster on four cores: 1,000 frames of 512 x 512 a second, 5% crystals, 18 spots of noise in all the others, and `min_peaks=30`.
In 30 s no frame was missing, and all 1,626 hits had two copies. 28,006 near misses were kept, and 973 gave way. The age of results was 0.58 s in the median and 1.25 s at worst, against 0.38 and 0.48 s
in 0.6.0, which stored none of them. A shorter wait before near misses give way would keep results fresher, but would drop real crystals at each short stall.
Even the first wait did so (`bugs/` N2101). The flood was measured before that fix.
