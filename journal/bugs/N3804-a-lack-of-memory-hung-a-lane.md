# N3804: a brief lack of memory hung a lane for good

**State.** Fixed, within the limit below.

**Rank.** 2

**Found by.** A model that tested on real processes, and had not written the code.

**How it showed.** Allocations failed for 3 s while lanes dialled again. Two of three lived on, and never saved or reported another frame.

**Cause.** `Thread.start` waits without a limit for the new thread, which had died before it could say that it runs.

**Fix.** `net/threads.py` waits for 5 s, and then fails as if no thread could be made. A thread that comes later does nothing. The lane
closes that connection and dials again. The compiled workers and `compute` start their threads in the same way.

**Test.** `tests/net/test_threads.py`. The finder's case passed four times, and at least two of those logged the thread that had not started.

**Cost.** None.

**Left.** Python's own thread pools still start their threads without a limit. In each of the four runs, one lane ended during the lack of
memory, as one had before the fix.
