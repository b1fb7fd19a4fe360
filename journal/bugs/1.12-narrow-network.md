# A narrow network cost freshness and commands, not only frames

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** With five times more pixels than the hutch's network carried, results were fresh 55% of the time, and
11% of the frames after the surge were acknowledged within 1 s. At seven times, on 16 machines, a command waited 50 s.
The alarms blamed the disks.

**Cause.** The agent's records shared a connection with pixels. The writer and the lanes both took slow for dead, and
sent the same bytes again. After the surge, lanes went on with their oldest records although they could not clear them
in time, and the archive took the network back from them.

**Fix.** Records without pixels have a connection of their own, and go to the disk first. While a copy is late, the
writer asks the partner how long its disk has kept anything waiting. It asks another node only if the partner is silent
or its disk is to blame, so failover stays quick. Otherwise it tells its lanes, which send nothing again and nothing
elsewhere, it slows the archive, and it raises the alarm `network`. A lane measures its backlog in bytes, and puts new
frames first once that would outlast the window.

**Test.** `tests/edge/test_narrow_network.py`, in virtual time. At six times the capacity, it was fresh 34% of the time
before and 99.3% after. The network's share that ended in acknowledgements rose from 54% to 98%, and the frames after
the surge that were acknowledged in 1 s from 11% to 100%.

**Cost.** A late copy costs a small question every 40 ms. A stopped partner is left after 0.12 s, where it was 0.1 s.
`BlockAnswers` has a new field, and `AskPulse` is new.

**What failed, and what is left.** At twenty times the capacity, 25 ms of frames take 0.5 s to cross, and the next
stretch as long again. No order of sending keeps that under 1 s; it would take rows that count before their pixels are
saved. That test is an expected failure. The first rule took one answer of the partner for proof of a full network, but
an answer can overtake a confirmation, so it takes two. On real processes the targets were not seen met: every run
shared its cores with other work, at a load of 70 to 125 on 32 cores, and fell behind even without the surge. Those runs
did show that the archive had to be slowed.
