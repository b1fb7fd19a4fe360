# No lag is 0 merely because it was left out

## The problem

Epoch boundaries rest on three lags: the counter's, the readback's and each knob's. All were 0 by default, so a short cluster file put frames under the wrong setting without any sign
([N627](bugs/N627-undeclared-lags.md)). The options below were weighed by reasoning and by tests in virtual time. None was timed.

## The counter

| Option | Outcome |
|---|---|
| Require `counter_lag_s` | It would refuse most cluster files of earlier releases, and the one that `init` writes |
| Only measure it from saved frames | This is kept, but it needs some seconds, and misses a lag that is shorter than a save |
| **Default to 0.25 s** | It covers a counter that is updated five times a second, and is what the gateways' manuals ask for. It costs 0.25 s of each verdict until the true lag is written |

## A knob's effect

Nothing that the agent reads shows when new sample reaches the beam, and it takes from milliseconds to minutes. So no default is both safe and usable.

| Option | Outcome |
|---|---|
| Refuse the cluster file, or the agent's start | The demo of every earlier release wrote `dilution` without `lag_s`, and `status` of stored data needs an agent. Those folders would not open |
| Require `lag_s` of every knob | It breaks every file with a plain motor, for which 0 is right |
| A default of 60 s | Any knob may have moved at a first start or behind a shared stamp, so unrelated moves would wait a minute |
| **Reject the knob's moves by name, and raise an alarm** | Old data opens, and other knobs move as quickly as before. A turn by hand cannot be refused, so it alone waits 60 s |

The knob is known by a word in its name. `sample` counts only as a whole name, since `sample_x` is a stage. A manual knob is no exception: a person confirms the syringe, not the dead volume behind it.

## The readback

An earlier entry called this impossible to measure, because a late readback looks like a late move. But an upper bound is enough, and each move that the agent sends gives one.

| Option | Outcome |
|---|---|
| Always use the time from sending to the first reading that shows the move | A pause of the agent would count as a lag, and true declarations would grow by a poll |
| Keep the longest ever seen | One slow answer of over a second would make results stale for the rest of the experiment |
| **Count a move only if a reading that was asked for after the declared lag still did not show it; keep the last 16** | A true declaration never grows. The figures are in the agent's head, so a successor has them |

Measuring alone would leave the first move wrong: after 0.25 s at rest it was called missed, and a steady epoch took the frames of its motion. So a move that the gateway has taken and that no reading has shown
is treated like a `tentative` rest for 2 s. The watermark waits meanwhile, so a move that was really ignored costs no frames.

A gateway whose motor starts late, and which reports nothing meanwhile, is taken for a late readback. That is the safe side, and `tentative` avoids it.

## What the measured lag costs

These are the settled frames in each of six transitions, in ms of virtual time, with a lane that saves every 50 ms. The fault is at the third move.

| Gateway | Release 0.6.0 | With the measured lag |
|---|---|---|
| Prompt | 35 to 47 | 37 to 56 |
| The agent is paused for 0.7 s | 475, then 45 to 48 | 469, then 41 to 49 |
| Starts one move 0.2 s late | 245, then 45 to 47 | 241, then 246 to 248 |
| Starts one move 1.2 s late | It is called missed; then 41 to 55 | 1,242, then about 2,150, and the watermark trails by 1.2 s |
| Starts every move 0.1 s late | 137 to 150 | 155, then about 240 |

So a stall costs nothing afterwards, but one late start costs its delay for the next 16 moves. Ignoring a lone delay was considered and not built, since the first sign of a readback that has become slow looks the same.

With a readback that is polled every 0.5 s and has no declared lag, three commanded moves mislabelled frames in 3 of 3 seeds on 0.6.0, and in none now. Two turns by hand after them still did in 2 of 3 seeds,
because the longest of three delays is shorter than the polling period. Such a readback needs its `readback_lag_s`.
