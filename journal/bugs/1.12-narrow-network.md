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

The first rule took one answer of the partner for proof of a full network, but an answer can overtake a confirmation, so
it takes two.

## On real processes

On a quiet machine with 32 cores, `narrow_network.py` then gave 92.9 to 95.3% fresh, 0.1 s for a command, and 98.5 to 100%
acknowledged in 1 s after the surge. Traces of real runs, and a closer model in `tests/edge/hutch.py`, showed more causes.

| Cause | Fix |
|---|---|
| Frames go to the lanes in runs of 32, so an opening of 40 ms often fell on one lane, which could not send it in time | The opening of records is 75 ms |
| The archive heard of the full network late, and took half of each link in the first seconds | An edge node holds each fetch back for up to 1 s while its second copies are late |
| Every node left its partner at the first late copy, and two then shared one link | It leaves only for a node that copies twice as fast as itself |
| The window for other nodes counted blocks of the mean size, so many raw blocks of 8 MB could go at once | It counts bytes, and nothing goes raw to another machine for 10 s after the network was full |
| After a surge, new frames waited behind a backlog that was lost anyway, or that spare capacity would clear | Each period's work is held against its own deadline |
| After a surge, a block that had missed its period waited behind all later ones | The last second's blocks keep their order if they are few |

`tests/edge/test_full_links.py` shows all but the last, which `test_narrow_network.py` does. In that model, a surge of
19 s at 5.6 times the capacity is stale for 0.3 to 0.85 s, over seven seeds. That is about the 1% of a minute that is
allowed, with nothing to spare. One of those tests, on 14 s, went from 87% fresh to over 99%. `Holdings` has a new field.

**What failed.** A lower limit on what is in flight, for 0.08 s, left the links idle for a tenth more of the time and
gained nothing. Periods of 0.25, 0.30 and 0.42 s, and finishing a stretch by the lane's own count of frames, gained
nothing either. Leaving a partner only after 0.5 s kept a node with a partner whose link alone was narrow. Leaving it
unless the next was `busy` crowded the nodes again.

**What is left, and why.** A result is fresh only with 26 ms of consecutive frames, chosen without a look at their pixels,
and a frame counts only once its pixels are on two disks. If such a stretch takes T to cross, its result must last until
the next has crossed too, so 2T must stay under about 0.9 s. That allows 17 times the capacity at the very best, and less
where a stretch falls on few lanes. A quarter of the case's bandwidth is 21 times: 11 MB at 20 MB/s, or T = 0.56 s. So no
order of sending meets the target there. It would take rows that count before their pixels are saved. That test is an
expected failure.
