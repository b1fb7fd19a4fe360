# Each epoch has its own frame rate

## The problem

With `rate_hz = 400` and a detector armed at 50 Hz, every time was eight times too short, and nothing warned. A faster detector is worse: at four times
the rate, an upset of 1.5 s was called "worse" at 1.5 s, where a verdict should wait 4.5 s, and a trial would have turned the knobs four times as often.

## Options

| Option | For | Against |
|---|---|---|
| Refuse, or only warn | Simple | The frames are good, and the times stay wrong |
| The ledger takes the rate from its rows' `time_s` | The detector's own clock | Nothing checked `time_s` before, so senders may leave it 0 or in other units. The agent, which dates frames and judges leaps, would not know the rate |
| The counter declares it, as from `frame_time` | Exact at once | Every instrument must change, and a triggered detector's `frame_time` is not its rate |
| **The agent fits it to its counter readings** | Works for every sender, with no I/O. It is the clock that dates frames anyway | Takes a second, and is good to about 3% |

Only the last was built. A counter that is late, as a DECTRIS gateway with a backlog, gives its newest frame's age by the detector's clock, so 400 Hz
through a link of 150 Hz is measured as 400 Hz.

Slices and windows keep their size in frames. Cutting them anew would change pages, checkpoints and published windows for an epoch that has begun.

## What went wrong on the way

- Series of 0.3 s were measured 7 to 9% too slow, because the last rise of each covers only part of its interval. That rise is now left out, also before a pause.
- At twice the declared rate, a change of agent booked a leap, since the counter had risen by more than the declared rate allows. Leaps now use the measured rate.
- An epoch cannot simply take each new rate, because its earlier clock times would move. At first it took one only if that was measured on nearly all its frames, and any later change by a quarter began an epoch.

## Which rate the open epoch takes

That first rule trusted single measurements, some of one second. It was replaced after 15 simulated minutes of each counter below, with eight seeds.

| Counter | First rule | Now |
|---|---|---|
| Bursts of 0.1 to 3 s, with pauses of 0.1 to 1.9 s | 11 to 21 epochs, durations 18 to 26% short | 1 epoch, within 5% |
| Random triggers at 5 Hz | 1 to 9 epochs | 1 |
| A sender that stalls for up to 3 s and catches up | 1 to 6 epochs | 1 |
| Rows of 3 s, with pauses of 1.9 to 2.1 s | 3 to 10 epochs, clock times off by 10 s | 1 or 2, within 2 s |
| A slow first 1 to 20 s | The whole epoch up to 16% too long | Within 1% |
| One run: a successor first measures 350 Hz, after an hour at 400 Hz | 3,660 s were called 4,180 s | Within 3 s |

The epoch now takes the rate in force whenever that fits its whole duration better than its own, and gets the clock times that the new rate needs from samples of
the counter (`epoch_rate.py`). A new epoch begins only if the old rate misjudges the measured stretch by 4 s plus four times its unevenness.

Giving each epoch its plain mean rate was not built: a step of the counter would pass for a rate, and after a real change, verdicts would wait for the wrong time.
What is left: where pauses fall on both sides of 2 s, a duration may count or omit the shorter ones.

## Trains that lie far apart

Trains of 1 s in every 5 s got the rate within a train, so 60 s were called 12 s, although `rate_hz` was their true mean. Rows of a chip look the same to the
counter, and only the declared rate says which is meant. So at the start of each train, `train_gaps.py` asks whether that rate gives the time of the latest
trains with their gaps (the last one, the last two, and so on up to 32). While it does, nothing is measured.

| Option | Outcome |
|---|---|
| Raise `PAUSE_S` | Not built: rows that run at the declared rate would lose it, and a stretch would take minutes |
| A misfit of up to a quarter of the gaps | With gaps of 2 to 10 s at random, one seed of five called 420 s 384 s |
| **Up to half of the gaps** | All five are within 5%. A declared rate that is only roughly the mean stands too, with no warning |
| Gaps of any length | Not built: after ten minutes at twice the rate and a break as long, the next series would be called twice too long. The limit is 60 s |

Until its second train, an agent cannot know, and uses the rate within the first. An epoch that ends by then keeps that rate, and a change of agent can add epochs.

## Late readings

An audit under faults showed 769 Hz for two epochs at 800 Hz. Its record was not kept, so the cause was sought with the audit's counter in virtual time: 200 runs of 40 s,
readings up to 45 ms old, and an agent that stalls for 0.05 to 3 s. There were three. A figure from one poor second stayed until another differed by 2% beyond its own doubt.
One late reading set that doubt for a whole stretch, or left it without a figure. And a time in which nobody read the counter passed for a pause, or for a gap between trains.

Epochs of 3 s or more that are over 3% off, of about 1,100, with 1,000 Hz declared:

| Rule | 800 Hz, a stall in 5 s | Stalls seven times as often | 800 Hz, readings up to 0.1 s old | 960 Hz, no stalls |
|---|---|---|---|---|
| A line through all readings | 16 | 293 | 127 | 207 |
| The least late of each eighth; a wait that the new frames fill is no pause; readings of over 1 s left out | 0 | 3 | 12 | 1 |
| The same with eighths by time (by number, trains every 1.8 s got 1,410 Hz), and the most exact figure wins | 0 | 5 | 0 | 3 |
| In place of the most exact figure, which needs a state: only the declared rate has the 2% | 0 | 4 | 3 | 3 |
| No figure if under five eighths hold a reading | 4 | 37 | 3 | 3 |
| **Such a stretch strays by at least 0.1 s; the later half is used if it is more exact** | 0 | 2 | 3 | 3 |

The three changes of the second row were not measured apart. The later half is for a count that begins to follow saved frames ([counter-steps.md](counter-steps.md)): without it, 15,000 Hz was called
13,900 Hz after 12 s. What is left: at 960 Hz with the frequent stalls, 59 epochs (992 before), nearly all with the declared rate. An epoch whose agent was lost in its first second kept the old rate. A successor now treats an inherited epoch like its own if its frames so far fit its age, which shows that it had no pause.

## Result and costs

On real processes, a stay of 25 s at 50 Hz is called 25.0 s, and the forecast is 1,400 s against a true 1,406 s. After a change within a series,
up to 35 s of frames keep the old rate in their epoch's duration. Their clock times stay within 2 s. These still use the declared rate, since they only size or order
work: a lane's periods in an overload, lending between ledgers, the order of reading history, and the margins for stray frame numbers.

## Which rate an epoch gets

Moved from the manual, as it stood before release 0.5.0.

The detector may still run at another rate. The agent measures it from the counter, and gives each epoch its own. Durations, clock times, forecasts, the waits of verdicts
and the turns of trials all use that. Pauses of over 2 s are left out, so a rate under 0.5 Hz is not measured, and closer pulse trains have their mean rate.

| The rate | Result |
|---|---|
| Is within about 3% of `rate_hz` | `rate_hz` stands |
| Has `rate_hz` as its mean, over trains that lie 2 to 60 s apart | `rate_hz` stands, from the second train that an agent sees. It may misjudge their time by up to half of their gaps |
| Is another from the start of a series | It is known after about a second, or up to 16 s if frames come unevenly. Until then, the last series' rate is used |
| Changes within a series | It is known within 35 s, or about 5 s by [the saved frames' timestamps](bugs/N649-times-are-inferred-from-the-counter.md). A lasting change by over a quarter begins a new epoch then. The open epoch takes a smaller one if that makes its whole duration truer, but not after its first hour or a change of agent |
| Differs from `rate_hz` by a quarter | A `rate` warning. Windows keep their number of frames, so at under a twentieth of `rate_hz` results can turn stale: start the next experiment |
