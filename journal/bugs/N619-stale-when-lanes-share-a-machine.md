# N619: results are stale when overloaded lanes share a machine

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** At ten times the capacity, results were fresh 74 to 93% of the time. They are marked stale for the rest.

**Cause.** Each lane sizes its threads alone. With more busy threads than cores, every block takes longer.

**First attempt.** One was built and undone. A lane that was behind told the edge node on its machine its threads and cores, and used only
its share. In `python -m benchmarks.faults.overload --highest 1000 --times 10 --edges 4` on six cores, results were fresh 99.1% of
the time in place of 73.1%, and 3,897 frames a second were saved in place of 4,522, in one run each. But a model that tested it
found that threads which wait for a sender's pixel function counted as busy cores. After one pause of 1 s such lanes never caught
up, and lost 1,116 of 2,400 frames, where they had lost none. That is worse than the bug. Another attempt must go by the processor
time that the threads really ask for.

**Fix.** Lanes that are behind tell the nodes on their machine which cores they may run on, and each node divides every core among those that named it.
A lane runs as many calls as its share, divided by the part of a call for which its thread wants a core. The kernel's scheduler statistics give that part, so a function that sleeps is not counted.

**Test.** `tests/edge/test_shared_machine.py`.

**Cost.** Lanes on a machine without an edge node still do not know of each other.
