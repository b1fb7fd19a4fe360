# Good blocks were given up early

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Three paused nodes were killed in turn, and a good raw block was called deadly. In an overload, every
block was dropped at 95% of its window.

**Cause.** The last try went to a node that had been silent since before the others died. The early drop saved work that
was likely to be in vain.

**Fix.** The last try waits until every connected node has spoken since the last death. A block near the end of its
window goes last, and is dropped only when that has passed.

**Test.** `tests/edge/test_lane_guards.py`.

**Cost.** None.

**What failed, and what is left.** Without any rule for late blocks, 3 to 6% of the lost frames were reduced first,
against the 1% that the overload tests allow. A good block is still given up if three live nodes in a row die within
moments of getting it. A lane cannot tell that from a block that crashes them.
