# N619: results are stale when overloaded lanes share a machine

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** At ten times the capacity, results were fresh 74 to 93% of the time. They are marked stale for the rest.

**Cause.** Each lane sizes its threads alone.

**Fix.** None was tried. The edge node could divide the cores among its lanes, but would have to learn which cores each may use.
Otherwise lanes that are pinned apart would lose threads, and so frames.

**Test.** The expected failure in `tests/edge/test_shared_machine.py`.

**Cost.** None.
