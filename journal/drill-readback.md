# Reading back and checking a long drill

## "There were no hits"

The check of saved hits left out every frame during ice, salt, a streak, hot pixels, pedestal drift or a missing module. An event
without `for_s` lasts for ever, so one of those left nothing to judge. A real drill of 12 s with hot pixels from the start gave the
same words, of 1,260 hits.

Each event can explain only one kind of error, so it now excuses only that: a missing module the missed hits, and the others the false ones.
Counting the right hits of those frames would have thinned out errors elsewhere. So the frames without an event must still agree by themselves.

## Time

`python -m benchmarks.system.drill_readback`: 9 million frames, 900,767 hits, four copies of 6.9 GB in memory, and 163,000 results. Three cores of a
very busy AMD EPYC, which also ran other benchmarks; steal was 1.4% at most.

| | 0.2.2 | Now |
|---|---|---|
| Reading back | 190, 318, 248 s | 105, 79, 80 s |
| Checking | 148, 154, 117 s | 25, 35, 12 s |
| CPU | 294, 394, 303 s | 59, 46, 36 s in the first process, and about 105 s in its helpers, from 0.26 s a segment |

`saved.npy` was the same, byte for byte.

- Reading had a thread for each node, and a dozen numpy calls for each batch. Now segments go to processes, and each is a few calls.
- The table of copies sorted all 36 million rows by frame and rank. Now only the keys are sorted, and each node's rows are looked up in them.
- Our first guess for the checks was a search in a column of a structured array, which copies the column for every result. Mending only
  that left 89 s under the profiler. Of those, 40 s went through all results for each epoch, 12 s for each setting, and 11 s for each command.

- The table of copies searched for every row twice, on one core, and took 7.3 s. It now searches once, on threads, beside the making of the samples.
  Writing the three files fell from 11.2 s to 5.7 s, of which 1.6 s was a kernel that the first run had to compile.

On four busy Zen 5 cores the whole then took 38 s, against 51 s just before (one run each, under a sampling profiler). Reading the segments, which that change did not
touch, accounts for 7 s of the difference. It took 14 s and divides among cores. About 20 s do not: 13 s of checks, 3 s for the truth, and part of the writing.
