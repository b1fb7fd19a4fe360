# N670: an overload can keep in step with a pattern

**State.** Fixed in part: a pattern is in step for 33 s at most, and no longer for ever.

**Found by.** A model, while it designed [the order of an overload](../overload.md).

**How it shows.** Pulse trains or a sender's tags that repeat at a multiple of 2.764 Hz are always kept in the same phase.

**Cause.** Lanes that are behind keep the start of each period of 0.3618 s, and know nothing of such a pattern.

**What failed.** Two other schedules were calculated, and neither was built. Each keeps 36 ms of a period, for 30 s. A pattern has 40 places, and the rates are 6,500 from 1 to 27 Hz.

| The periods | Rates with a place that is never kept | With one that gets under half its share | Least share of a place, at 10 Hz |
|---|---|---|---|
| Are all alike, as today | 2.2% | 3.1% | 0.98 |
| Start at random | 1.2% | 11.5% | 0.75 |
| Have eight lengths, for 8 periods each | 1.0% | 9.0% | 0.74 |
| For 32 periods each | 0.5% | 6.7% | 0.95 |

So in a surge of 30 s they only move the bias to more rates. Over 120 s, random starts and turns of 32 starve no place at any rate, against 0.5% of rates today.

A third was calculated later, for 2,600 rates: one period in four, at random, is 0.1 s shorter, which trains at 10 Hz do not notice (0.98). In 30 s it leaves 1.2% of rates with a place that is never kept,
and 9.4% with one under half its share. At 2.764 Hz itself the least share is still 0.19. The 83 stretches of such a surge are too few for any of these schedules to be even at all rates.

Three more were built with [the redesign of sending](../sending.md):

| The periods | What happened |
|---|---|
| 0.3618 or 0.4618 s, at random | It passed the test below. But a gateway at twice its capacity gave results up to 1.07 s old, and so stale ones |
| 0.3618 or 0.2618 s, at random | At ten times the capacity, results were fresh for 76 to 87% of the time |
| Eight lengths, for 21 periods each | It passed the test below. But the parts of a train of 10 Hz were kept 60 times each with a spread of 13, against a limit of 6 |
| **Eight lengths, for 89 periods each** | The other tests pass. No pattern is starved over 250 s, but the test below, which lasts 12 s, still fails |

No schedule can be even at all rates. The power of the kept stretches, summed over all frequencies, depends only on the share that is kept, so a schedule can only move the bias or spread it.
A full cure is for the sender to declare its pattern, which would be a new option.

**Test.** The expected failure `tests/edge/test_tagged_frames.py::test_an_overload_starves_no_part_of_a_senders_pattern`.
