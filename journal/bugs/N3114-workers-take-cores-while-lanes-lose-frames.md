# N3114: workers keep their cores while lanes lose frames

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** On four quiet cores, workers went on indexing while a lane on their machine dropped frames.

**Cause.** Niceness does not hold back many threads.

**Fix.** A lane that is behind claims its cores, and workers on them start only one hit a second, and give a small share of a core to those that a verdict waits for. The integrator and the hutch's indexer pause too.
[The journal](../frames-come-first.md#workers-give-way) has the figures.

**Test.** `tests/refine/test_giving_way.py`, and the case `workers_take_cores_while_lanes_lose_frames`.

**Cost.** Indexing on that machine nearly stops, but for 2 s in every 22. Workers of another user than the lane's do not give way.
