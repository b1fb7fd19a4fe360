# Noticing a module that is a shot out of step

## The problem

A module that is armed a moment late misses the first trigger. It then gives its second shot the first number, and counts its timestamps from there.
Every header looks sound, and every frame holds two shots ([N701](bugs/N701-modules-of-different-shots.md)).

## The options

| Evidence | Why not, or why |
|---|---|
| Times of arrival | A period at 2.2 kHz is 0.45 ms. In the benchmark, sound ports are tens of milliseconds apart |
| **The bunch id** | Only some facilities feed one, and there was no detector to see what the field holds otherwise. So it is compared where the cluster file declares `pulse_id`. It then shows a late module in the first frame, blanks included |
| The lanes' peaks | They cost nothing. But the late module's peaks fall into blanks, whose peaks are not kept. And a port that is masked could never show that it is back. Not built |
| A part's sum | By arithmetic, a module's share of a weak hit is below the noise of its background. Not built |
| **A bright spot that the part before lacked** | Chosen. It needs no calibration, and the port's process has the pixels in its cache. It costs 22 µs for half a module, against 42 for a copy of it |

Ports are compared in pairs. A vote of "the others" was dropped on paper: with two modules, or with half of them late, each port's others contain both kinds.
A pair's score is a bet that pays when the second port flashes just after the first. It loses more when both flash together, so a crystal that stays in the beam for several frames cannot raise it.

**Several machines** each see only every second or third frame. They could ask whether a port flashes *with* the others, but a module that few spots reach fails that too, and nothing would bound the false alarms.
So they exchange their flashes ten times a second, and each judges the whole sequence. That adds up to 0.2 s of mixed frames. With one of three machines dead, the test's late module took about 30 hits.

**Looking costs more than was thought.** With the parts in a ring of gigabytes, it takes 65 to 100 µs for half a module on a busy Ice Lake core, against about 200 for receiving it.
So once the hits of an acquisition have spoken against every shift, the ports look only at 200 frames in a row of each second. Any doubt makes them look at all again.

## What failed

Each packet's bar followed its own greatest rise, and that was expected to hide a flickering pixel. It did not: a pixel that jumps by a gain stage in a quarter of the frames stays far above twice the mean.
With one such pixel in each module, the test's late module was never found. A pixel that flashes twice within 1,000 parts is now ignored.

## Results

`python -m journal.experiments.out_of_step` measures the flashes of simulated frames of a 4M on 16 ports, and draws stories from them. No blank flashed. A hit lit 59% to 100% of the time, by port.

| Hit rate | Hits until the late module is masked: least, median, most of 40 | A sound port masked |
|---|---|---|
| 2% | 8, 9, 18 | Never |
| 10% | 9, 16, 25 | Never |
| 30% | 14, 37, 60 | Never |
| 60% | 74, 169, 323 | Never |

Nor was any port masked in 40 stories of 2,000 frames in step, at each rate. No real detector's frames were tried.

## What cannot be noticed

- **Frames before the evidence.** The ring holds under a second, and nine hits take 4.5 s at 100 Hz and 2%. Those frames are saved mixed, and the warning says so. A port that was found out stays masked in the next acquisition.
- **Blanks.** No blank flashed above, so they give no evidence at all. Two blanks that are mixed are still a blank.
- **Nearly all hits.** A flash says something only if the frame beside it is dark, which is why 60% takes 169 hits.
- **A module that no spot reaches**, and one that is more than three shots off.

The first two cannot be cured without a pulse id. A late module and a receiver that is one period slower send the same headers at the same times, and until a hit comes their pixels have the same distribution.
A frame could be held until hits have shown that the ports are in step, but no bound on that wait exists, and every acquisition would begin with stale results.
