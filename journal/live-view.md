# A live view from what is stored anyway

## The problem

A missed jet, a closed shutter and a wrong threshold all read "no hit to show", just when people most need to see the detector.

## Options

Only the last was built. The figures of the others are arithmetic.

| Design | For | Against |
|---|---|---|
| Lanes add up every frame | A smooth mean | Another pass over each frame, where 2% is about 20 microseconds. A lane does not know the epoch |
| Viewers ask the lanes for a frame | Nothing is stored unasked | A new path from API to lane, in the code that must not stall. The frame still needs the join to its epoch |
| **Rows give the words; the blanks kept for auditing give the pictures** | No new work in lanes from 1 kHz up. Epoch and age come from the ledger | At 120 Hz, one in a thousand is one in 8 s |

So below 1 kHz the sample is one frame a second. That is paid also when nobody looks: as many blanks as a 1 kHz detector always
stored. It contains the old sample, and depends only on the frame's number, so a record never depends on who was looking.

`min_peaks` needs no pixels, since a blank's row has `n_found`: its preview is exact. The other two thresholds need the peak finder,
which runs on the stored photons. A peak at the place of one in the last four frames is left out, or hot pixels would speak for `lone_pixels`.

## Measured

AMD EPYC. A whole simulated beamline and the viewers share three cores; 2048 x 2048 pixels at 50 Hz, 10 s a run. Each viewer asks
once a second. Nothing moved, so each Stop was decided and rejected.

| Viewers | API process, % of a core | Child | Current result, 99th percentile | Stop, median and worst of about 10 |
|---|---|---|---|---|
| 0 (eight runs) | 7 | 0 | 4.5 to 5.8 ms | 16 to 25, 40 ms |
| 1 | 8 | 10 | 5.3 ms | 24, 28 ms |
| 50 | 14 | 7 | 6.5 ms | 18, 47 ms |
| 300 (two runs) | 23, 29 | 6, 8 | 7.4, 8.1 ms | 16 to 27, 42 ms |
| 300, first version | 22 | 10 | 32.5 ms | 22, 42 ms |

The ledger rose from 33% to 57% of a core within a minute, also when nobody ever looked, which hid its share of the view.
The edge nodes took 18 to 23% each in every run. With one viewer, the newest picture was 0.3 to 1.4 s old.

The first version made all viewers wait for the look under way, and gave pictures to the first 50. They were then answered in one
burst, and results waited behind it. Now only the viewer that began a look waits for it, and pictures go by lot. The two changes
were measured only together.

The highest frame rate was not measured with and without viewers. One look at 4 megapixels and 10 kHz takes 93 ms, which is 0.3% of 32
cores, and 88 ms of that are at idle priority.
