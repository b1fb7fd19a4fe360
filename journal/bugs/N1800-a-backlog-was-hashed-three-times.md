# N1800: a backlog was hashed three times

**State.** Fixed.

**Found by.** A model that timed the fixes against 0.5.0.

**How it showed.** At 2.5% hits a lane took 224 ms of processor time a hit, against 95, so it dropped frames that 0.5.0 saved.

**Cause.** N611 turned a sample into a hash of every pixel. Blocks that share a call had been sampled a third time, before the
call, to find functions that read into one buffer. That became a third pass too. Each is bound by memory: 0.5 to 0.6 ms for 8 MB,
as much as `frames.max()`. N611 was timed with one thread a lane, where no call is shared.

**Fix.** Before the call, a large frame is hashed only if eight of its rows have changed, or another frame has its address. Every
pixel is still compared after the call.

| `reduce_blocks` of eight blocks: CPU ms a frame, of 30 alternating rounds on a busy host | Least | Median | Most |
|---|---|---|---|
| Without any hash | 0.76 | 1.33 | 2.65 |
| Three passes | 1.60 | 3.19 | 5.03 |
| Two | 1.35 | 2.36 | 4.78 |

**What failed.** Hashing the frames that look like another, whatever their address, gained nothing: the simulator's blanks repeat.

**Test.** `test_a_backlog_is_hashed_only_before_and_after_it_is_reduced` in `tests/edge/test_shared_calls.py`, seen failing
without the fix.

**Cost.** If a function overwrites another block of the call at some other address, and leaves those rows of all its frames as
they were, that block is reported lost. It used to be read again.

**Rank.** 2
