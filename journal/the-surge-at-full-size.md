# The surge at full size, on sixteen edge machines

## The questions

One machine of 32 cores reduces about 10,000 frames of 2048 x 2048 a second at 2% hits. The surge needs over 60 cores for its
6,000 hits a second alone. So one machine can show a narrow network for two or three edge nodes, but not these:

1. Does feedback survive the surge at 2048 x 2048 and 10 kHz, while the link falls to a third and an edge machine loses its power?
   With 0.4.0, 3% of the frames were saved, and results were 52 s old.
2. Do the same sixteen carry 35 kHz? At 2% hits all frames should be saved, and at 10% all counted.

The smallest cluster that answers them has 16 edge machines of 8 cores, three control machines, one for the instrument and the
viewers, and eight small ones for the archive and the workers. Each passes only about 100 MB/s, so the archive needs that many.
