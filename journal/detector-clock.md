# Dating DECTRIS images by the detector's clock

## The problem

The gateway guessed when a series began from the pace at which its images arrived. A series that is equally late throughout keeps
the pace, so with a delay of 1.5 s about 120 frames counted under the next setting (3.18). Short undated series hid a growing backlog
in their breaks. In the other direction, rows whose first image was 0.2 s slow were taken for a backlog. The guess had grown to
258 lines and more than a dozen constants, most of them added for one counter-example each.

## What was chosen

Each gateway reads SIMPLON's status `time` six times a second. A reading bounds the offset between the clocks from both sides, and
readings that agree narrow the bounds. The earliest that an image can have been taken is then `series_date` plus `start_time` plus the
lower bound. All rules about pace are deleted. Only the promptest image is still tracked, to follow the drift of timestamps in a long series.

In DECTRIS's recorded messages, `series_date` lies 1.1 s after `arm_date`, and image 0 has a `start_time` of 0. So the date is that
of the first exposure, and a wait for the trigger does not look like lateness.

| Question | Options | Choice |
|---|---|---|
| The clock is set | Use the newest offset: a step back would hide that much delay of a series that was on its way | Keep the last four offsets. Prefer one that was in force at the time that it gives, then one that keeps the order of series, then the earliest |
| The clock shows whole seconds, or stands still, as tickit's does | Trust one reading | A reading's resolution widens its bounds, and an offset is used only once the clock was seen to run |
| What declares an undated stream's delay | `counter_lag_s`: every gateway's file has it already, so nothing would have changed, and both bugs would have stayed for any site whose SIMPLON is unreachable | A key of its own, `stream_delay_s`. It also switches dates off, which is the way out if a real detector's dates are not what the format says |
| A declared stream that the gateway itself held up | Keep a small test of pace | The declaration counts from when a receiver last found its socket empty, having read it for 1 s, while the stream was quiet or punctual |

## What failed

The first version applied the newest offset to a series for its whole length. With a wall clock that slews by 400 ppm, a punctual series
seemed to come from the future after some minutes, and was undated; a late one lost its delay. Readings now improve a date for only 5 s.

With a declared delay, any empty socket at first counted as proof that nothing was queued. But behind a narrow link, sockets run empty between the images
of a backlog: on real processes, 351 frames counted under the next setting. Now that proof needs a stream that is quiet or already punctual. The price is that
an undated series stays in a transition from a restart or takeover until its next pause.

A stopping gateway at first took any image within `counter_lag_s` for punctual. With a lag of 1 s it hung up on a backlog, which the detector drops.
It now waits until images come within 0.1 s of their exposure. A stream with a longer constant delay makes it wait its full 60 s, but costs nothing more.

## Results and costs

On real processes with a delay of 1.5 s, no frame counts under the wrong setting, and 352 get the new one. In the simulated backlogs,
bursts and slow starts of `test_dectris_clock.py`, every image is dated within 20 ms. A series no longer waits 0.8 s to prove its pace.

Simulators and relays without SIMPLON or `series_date` need one line in the cluster file. No real detector was asked for its time.
A gateway that joins an hour-old series cannot tell the drift of
timestamps from delay. Allowing the full 200 ppm would make the rest of that series 0.7 s stale, so drift is allowed for only from first sight.

## What public sources say

DECTRIS's Stream V2 specification makes `series_date` an RFC 3339 date, so it has a zone, and counts `start_time` from it. ADEiger can date its frames by the stream too (its pull request 78).
fastcs-eiger lists status `time` as a string in API 1.8. The only literal value found is in a simulator of API 1.6, whose answers look recorded: `2019-07-30T14:18:57+01:00`.
Nothing was found on `series_date` under external triggers. If it were the time of arming while `start_time` began at the trigger, images would seem late by the wait.

So whole seconds may be the usual case. The gateway at first slept 0.17 s after each answer. With answers that take 30 or 80 ms, it read the same few phases of each second
for ever, and took punctual images for 0.21 or 0.28 s late. It now asks every 0.17 s, and the errors are 0.04 and 0.07 s.

On real processes, such a clock drifted by 300 ppm, was set by 0.6 s to an hour either way, and hung for 20 s, also before a trigger that came 14 s after arming.
No frame counted under a wrong setting, and only the moves made transitions with frames.

## Two neighbours

**Frames of an agent's outage.** A closed epoch is never written again, so their times must be right before the reading is counted. If the
count does not fit the time that has passed, the agent reads saved rows for at most 0.3 s, halving in on each pause. It ties their `time_s` to
an earlier frame of known clock time. A series that began in the outage has no run and so no rows. A DECTRIS gateway gives its age instead (`frame_age`).

**A viewer's ages.** What is allowed for drift now counts as age. Counting it once passes with equal clocks, but a server's clock that is 500 ppm fast
would still hide 10 ms before the stream is reopened, so it counts twice. Ages are up to 40 ms higher just before a reopening.

## Dating with and without the clock

Moved from the manual, as it stood before release 0.5.0.

Each image was taken at its `series_date` plus its `start_time`, by the detector's clock. Every gateway that can serve the counter
reads that clock six times a second, at `/detector/api/1.8.0/status/time`. So it knows how late each image is, though the clock be wrong or be
set meanwhile. A time without a zone is taken to be in the gateway's.

With `stream_delay_s`, the gateway reads no clock and ignores all dates. It still sees images fall behind the promptest of their series. It applies the delay only to a series
that begins while it has been waiting for a second, so after a restart or takeover, images are undated until the stream pauses for 0.3 s. A backlog in the network that holds up a series from its first image on breaks your declaration, and goes unseen.
Keep `counter_lag_s` 0.1 s above it.

A gateway that joins a long series midway can misjudge its delay by the drift of the timestamps so far: 0.07 s an hour at 20 parts per million.
