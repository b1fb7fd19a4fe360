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

## Result and costs

On real processes, a stay of 25 s at 50 Hz is called 25.0 s, and the forecast is 1,400 s against a true 1,406 s. After a change within a series,
up to 35 s of frames keep the old rate in their epoch's duration. Their clock times stay within 2 s. These still use the declared rate, since they only size or order
work: a lane's periods in an overload, lending between ledgers, the order of reading history, and the margins for stray frame numbers.
