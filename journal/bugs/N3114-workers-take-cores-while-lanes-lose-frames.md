# N3114: workers keep their cores while lanes lose frames

**State.** Open.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** On four quiet cores, workers went on indexing while a lane on their machine dropped frames.

**Cause.** Niceness does not hold them back.

**Fix.** None was tried. It belongs to the work on the surge.

**Test.** None, since only a timed run shows it. The case is `workers_take_cores_while_lanes_lose_frames`.

**Cost.** None.
