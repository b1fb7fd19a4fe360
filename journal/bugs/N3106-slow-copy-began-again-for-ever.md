# N3106: a second copy that took over 5 s began again for ever

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Records of 27 MB never crossed a network of 5 MB/s, and nothing behind them was acknowledged.

**Cause.** The call had a fixed time, whatever its progress.

**Fix.** The time of a bulk call begins again whenever TCP has moved bytes on its connection (`net/calls.py`). That covers second copies, repair and the archive's fetches. A lane waits for its node's heartbeats, and needed no change.

**Test.** `tests/net/test_slow_transfers.py`. In the case `large_block_never_crosses_a_narrow_network`, all is acknowledged 23 s after the surge.

**Cost.** One `getsockopt` four times a second for each busy connection.
