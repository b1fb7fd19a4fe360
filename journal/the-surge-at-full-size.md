# The surge at full size, on sixteen edge machines

## The questions

One machine of 32 cores reduces about 10,000 frames of 2048 x 2048 a second at 2% hits. The surge needs over 60 cores for its
6,000 hits a second alone. So one machine can show a narrow network for two or three edge nodes, but not these:

1. Does feedback survive the surge at 2048 x 2048 and 10 kHz, while the link falls to a third and an edge machine loses its power?
   With 0.4.0, 3% of the frames were saved, and results were 52 s old.
2. Do the same sixteen carry 35 kHz? At 2% hits all frames should be saved, and at 10% all counted.

The smallest cluster that answers them has 16 edge machines of 8 cores, three control machines, one for the instrument and the
viewers, and eight small ones for the archive and the workers. Each passes only about 100 MB/s, so the archive needs that many.

## The first runs

The machines were virtual, with AMD EPYC (Zen 4) cores on shared hosts, and 8 GB of disk each. The link had a round trip of 40 ms and
3 Gb/s, and 1 Gb/s from 15 to 45 s. Each lane ran on its edge machine with seven threads, and also drew the frames. Hits were 2% until 15 s, 60% until
37 s, 30% until 47 s, and then 2%. One edge machine lost its power at 20 s. The second run had profilers beside it.

| The surge, at d2775834 | Run 1 | Run 2 | Target |
|---|---|---|---|
| The three verdicts, s | 1.9, 2.2, 1.7 | 2.0, 2.7, 2.0 | 3 |
| Fresh | 80% | 71% | 99% |
| Capture to viewer, p99 | 1.7 s | 2.5 s | |
| The live lanes' frames counted at 60% hits | about 57% | about 54% | 99.9% |

No acknowledged frame was lost. Both runs also failed the check of the final counts, since the last epoch had not yet listed all its absent frames as missing.

| 35 kHz for 40 s, one run each | Counted | Fresh | Capture to viewer, p99 |
|---|---|---|---|
| 2% hits, and 1% from 30 s | 87%, which is 16 GB/s a machine | 100% | 0.47 s |
| 10% hits, and 5% from 30 s | 57% at 10% hits | 97.9% | 1.0 s |

At 2% hits, nine machines saved all their frames (18.4 GB/s), and the weakest 30%. The two weakest were also the weakest in the surge, so the hosts differ by three times.

## What limits them

**The lanes are short of processor time.** A lane reduced about 200 hits a second on three cores. By its profile, the coder took 45% of that time,
drawing the frames a third, and finding peaks a fifth. The edge node took 1.1 to 1.35 cores, and the machines' network tunnel nearly one.

A quarter of each machine was idle meanwhile, while runnable threads waited 1.6 s a second for a core. The kernel there
packs threads onto few cores and does not preempt. Two guesses were tried in one run at 60% hits, each on four machines. Neither helped clearly:

| | Share counted | The same machines in run 2 |
|---|---|---|
| Unchanged | 0.62 | 0.52 |
| Huge pages for the heap, against page faults | 0.60 | 0.59 |
| Each reducing thread pinned to a core | 0.62 | 0.55 |
| Both | 0.51 | 0.50 |

**Full disks made results late, with idle processors.** From about 45 s the disks were full of pixels. Results were then 1 to 2.5 s old at only 2% hits,
and most edge nodes stored nothing for seconds on end.
Pixels had taken the room that is kept for rows ([rows-ahead.md](rows-ahead.md)).

A third guess for the lanes was the GIL. Counted on one machine, a lane gives it up 6.7 times a frame at 60% hits, and three of those are the coder's.
That is 2,300 times a second at the rate reached, where such a machine manages about 4,000. So it is not the first limit, but it would be the next.

## The next questions

1. With that room kept, and the edge nodes' new path for pixels, is the surge fresh on the same cluster?
2. Is anything that was acknowledged lost when the power really goes? One machine can only emulate that. Four edge machines answer it, with 30 losses under load.

## With room for rows

These machines were Zen 5, so the gain is not the code's alone. Their hosts took up to half of some machines' processor time. One run each, at 7df32cf8:

| | Counted | Fresh | Capture to viewer, p99 | Verdicts, s |
|---|---|---|---|---|
| The surge | About 66% of the live lanes' frames at 60% hits, 96% at 30%, and all at 2% | 96.1% | 0.94 s | 1.8, 2.3, 1.6 |
| 35 kHz at 2% hits, and 1% from 30 s | 98.1%, all saved twice. Thirteen machines saved all, at 18.4 GB/s each | 100% | 0.33 s | 2.4 |

No promise was breached. With full disks, results were 0.3 s old again. They were stale only while the lanes were behind, above all in the surge's first 5 s.

**The first diagnosis was only part of it.** Machines that lost nothing to their hosts counted 85 to 95% at 60% hits, and still had 2.5 cores idle.
Three more guesses, on four to eight machines each, showed no gain beside what the hosts took: blocks of 4 frames in place of 16, a lane that holds 0.6 GB in
place of 4, and 14 threads in place of 7. With 14, the lane used no more processor time than before.

A profile that included waiting threads had a fifth of its samples at three steps that do almost no work, but give up the GIL. So the GIL does matter there, and the
count above was wrong too: it was taken without the mask, so that every frame was a hit. The coder now codes up to 8 MB in one call, and hashes without giving the GIL up.
That leaves 1.9 waits a frame of about 4.2. Of those, 1.3 are the simulator's.

## Power losses

Four Zen 5 edge machines took 400 frames/s of 2048 x 2048 at 8% hits for 470 s, with the archive pulling and the disks being trimmed. One at a time lost its power,
31 times in all, and was started again 2 s later. Every check passed: all 146,867 acknowledged frames had two copies, results were always fresh, and capture to viewer was 0.38 s at p99.
That is a light load, of 8 hits a second a machine, and those machines keep O_DIRECT writes. So it does not test torn writes, or the grouped saves of high rates.

The same four machines can say whether fewer waits for the GIL help in the surge, since the waits were seen there.

## Fewer waits for the GIL

Each of the four took 625 frames/s at 60% hits for 14 s. Two ran the change and two did not, and they swapped after each of four runs. The share counted:

| Machine | Before | With the change alone |
|---|---|---|
| 1 | 0.85, 0.79 | 0.81, 0.78 |
| 2 | 0.73, 0.63 | 0.82, 0.82 |
| 3 | 0.76, 0.73 | 0.94, 0.91 |
| 4 | 0.65, 0.67 | 0.89, 0.83 |

That is 318 hits a second against 272, where the surge needs 375. Still to try: the simulator's own two waits for each hit, and two lane processes on a machine.

**On one quiet machine it gained nothing.** There, `benchmarks.storage.pixel_path` with 8 cores, one lane, no archive and blocks of only 4 frames saved 326, 350 and 325 hits a second before,
and 326, 338 and 318 after, timed alternately. Offered 450, it saved 296, 260 and 306 before, and 241, 320 and 263 after. So an overload costs about 15%.
With records made beforehand, a node took 601 to 650 hits a second, and wrote 1.3 to 1.4 GB/s.

## With shared calls in the lane

A lane that is behind now reduces several blocks in one call, and the simulator draws a block's hits with one wait for the GIL. On one machine that cured the dropped frames.
But one machine did not show the size of this loss before, so the question goes to the same sixteen: is the surge now counted and fresh in three runs, and do they carry 35 kHz at 2% and 10% hits?

The machines were Zen 5 again, and the code 39fd3e65. In each surge another machine lost its power at 20 s, and was started at 35 s.

| | Counted, of the frames that were sent | Fresh | Capture to viewer, p99 | Verdicts, s |
|---|---|---|---|---|
| Surge 1 | About 96% at 60% hits | 99.8% | 0.68 s | 2.1, 2.1, 1.5 |
| Surge 2 | 97.1% | 96.7% | 1.05 s | 1.4, 2.5, 1.5 |
| Surge 3 | 97.8% | 100.0% | 0.69 s | 1.5, 1.5, 1.5 |
| 35 kHz at 2% hits, and 1% from 30 s | 97.6%, all saved twice | 100% | 0.19 s | 2.3 |
| 35 kHz at 10% hits, and 5% from 30 s | 84.9% | 98.8% | 0.83 s | 2.9 |

No promise was breached in these runs. Surge 2 had results 0.3 s older from its first second on; the cause is unknown.

**One machine caused most of the loss.** It counted 69 and 71% in surges 2 and 3, where thirteen of the others counted at least 99.9%. At 35 kHz and 2% it saved 60%, and
the other fifteen saved everything, at 18.4 GB/s each. Its host was probably busy, which was not measured. A lane cannot pass 5 GB/s of raw frames to a neighbour over this network.

**Most pixels of a surge are still lost on these machines**, as their size dictates. About 90% of the hits had a copy for the first 12 s. Then the disks of 8 GB were full, and under 15% had one.

The gain from 66% is of the lane's and the simulator's change together. With drawn frames, neither gained alone on one machine ([lanes-that-fall-behind.md](lanes-that-fall-behind.md)).
The later limit on the time of a shared call was not in these runs.

Four more runs were void. They were started while nodes of the run before still ran, and their folders were deleted under those. Three never began, and one mixed two drills and failed
most checks, promise 1 among them. End every process on every machine between two drills.
