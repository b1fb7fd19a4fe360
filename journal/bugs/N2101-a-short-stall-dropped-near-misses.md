# N2101: a burst or a short stall dropped near misses

**State.** Fixed.

**Rank.** 2. It needs a wrong threshold or mask too.

**Found by.** A model that tested near misses on real processes.

**How it showed.** Under `min_peaks=150`, crystals lost their pixels though no hit was in danger and no frame went missing.
The table has the crystals lost at 200 Hz, 512 x 512 and 60% crystals. Each figure is from one run on a very busy machine.

| Event | Reducing lane, before | After | Raw lane, before | After |
|---|---|---|---|---|
| The sender offers 3 s of frames at once | 408 | 0 | 499 | 0 |
| The lane's node is paused for 2 s | 72 | 0 | 323 | 50 |
| Its partner is paused for 2 s | 0 | 0 | 276 | 0 |
| The lane's node is killed and restarted | 19 | 0 | 233 | 0 |

The load of the machine varied between the runs, so these may overstate the gain. The tests show it without that noise.

**Cause.** Near misses gave way as soon as one frame had waited 0.4 s, or one record 1 s. That holds for most of the backlog of any stall.

**First fix.** They gave way only if such a queue went on growing, or its oldest block had used up half of its time, or the lane's memory was nearly full.
That still lost the near misses of frames that had waited for half of the window, and of those that a node reduced while its second copies waited for the network.

**Fix.** One forecast replaces the rules of growth and of half the window: near misses give way only if, at the present pace, some waiting block would outlast its window.
A narrow network is no reason any more, since first copies are kept on the node's disk, whose second half is reserved for hits. A sender that bounds its own memory
says that it is short by calling `release` or `shed`.

**Test.** In `tests/edge/test_near_misses.py`: `test_crystals_that_wait_for_most_of_the_window_keep_their_pixels`,
`test_near_misses_are_kept_while_second_copies_wait_for_the_network`, and three tests of the forecast. The table above was not measured again.

**Cost.** A lane that near misses alone overload falls up to 4 s behind before they give way, where it was 0.5 s. Results stay fresh meanwhile, on the openings of the periods.
On a narrow network, near misses delay the second copies of hits.
