# N617: results were stale, and frames uncounted, in a surge on slow disks

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** At 30 times the disks' rate, results were stale for the first seconds, and 97.7% of the frames were counted.

**Causes and fixes.** They were found by tracing each save in virtual time.

| Cause | Fix |
|---|---|
| A raw block whose save had begun kept its rows behind all queued pixels, and held the lane's window | Once that save is late, the node saves the rows and hands the record back as `under_way` |
| In any moment without a late save, a node took a lane's whole window of raw blocks whole: 7 s of work | It goes on handing records back for 2 s |
| Further committers joined behind the first small commit, so rows were synced behind a second of pixels | They join only behind a large commit, on a disk that has not been slow |
| A partner that was working through its queue was taken to have stopped, and a third copy was made | Its pulse says how long its disk has made no progress |
| A lane whose memory was full of records gave up its oldest blocks, which were raw and not yet counted | It gives up its oldest record |

Raw lanes in virtual time. The changes were measured only together.

| | Longest wait | Uncounted | Oldest result | Disks used |
|---|---|---|---|---|
| Before, 20 seeds | 2.5 to 4.0 s | Up to 4.1% | 1.0 to 2.4 s | 46 to 90% |
| After, 16 seeds | 0.3 to 1.0 s | None | 0.2 to 0.3 s | 79 to 90% |

On real processes, the first 8 s of the audit's `slow-disks` now had waits of at most 1 s, in two runs. That plan still fails
later on (N616). `benchmarks.faults.shortage disk 30` was not run again.

**What failed.** Taking a disk for slow until it had been timed broke the test that large commits do not wait for one another.

**Test.** `tests/edge/test_slow_disks.py`, `test_a_surge_on_slow_disks_delays_no_row_of_a_raw_lane_and_stores_no_block_again`.
Both of its seeds are among those that failed before.

**Cost.** For 2 s after a shortage, the records of raw blocks still go back to their lane and out again. The rule for committers
touches the pixel path, and was not timed: `python -m benchmarks.storage.pixel_path`.
