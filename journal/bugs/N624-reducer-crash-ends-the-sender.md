# N624: a crash of a lane's reducer ends the sender

**State.** Open.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** Only with a reducer that is made to crash. No such frame is known.

**Cause.** The reducer runs in the sender's process.

**Fix.** Nothing new was tried. A forked child had cost 1.2 to 2.4 times the processor time (1.28).

Loans do not change this. A child process would need the sender's frames in shared memory, which only a ring of the lane's own could promise.

**Test.** The expected failure in `tests/edge/test_lane_guards.py`.

**Cost.** None.
