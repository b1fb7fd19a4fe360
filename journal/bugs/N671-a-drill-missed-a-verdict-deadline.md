# N671: the drill of three failures missed a verdict's deadline

**State.** Open.

**Found by.** A model that audited 0.5.0.

**How it showed.** A doubled hit rate, just after an edge node's loss of power, was called in 2.29 s against a deadline of 2. Another run took 1.40 s.

**Cause.** The rule for verdicts, and not the fault. The drill's first five hit rates and stays were played at 10 kHz in virtual time, with
`benchmarks/verdicts`. These are the times to the call on the move from 4% to 8% hits.

| Run | Seeds | Over 2 s | Range, s |
|---|---|---|---|
| `DirectShift`, no fault, at 18aca88e and at 0.5.0 | 40 | 20, with equal times | 1.58 to 3.88 |
| The same today | 60 | 30 | 1.58 to 3.88 |
| `Shift`, no fault | 20 | 14 | 1.68 to 2.68 |
| `Shift`, a quarter of the first 0.6 s of blocks late | 20 | 14, with equal times | 1.68 to 2.68 |
| `DirectShift`, slow upsets feared only as much as expected | 40 | 2 | 1.43 to 3.28 |

So it is no regression, and whether a drill passes is chance. The time goes to ruling out a slow upset of the jet, which starts just like a twofold change.

**Tried, and rejected.** The last row: `FEARS = USUAL` in `verdicts/jet/upset.py`. The first move to halve the jet for 3 s then got a false verdict
in 19 runs of 30, against at most 2. That test's knob declares 1.2 s, as the drill's do. So the deadline could be met mostly by believing a declared
`upset_s`, at the price of wrong answers where it is too short.

**Test.** `tests/verdicts/test_shift.py`, `test_twofold_changes_on_a_calm_jet_are_called_within_two_seconds`, is an expected failure.

The drill ran three times each, alternately, on 32 quiet cores. 0.5.0 had 90, 90 and 100% of its verdicts on time, and 62a8e506 had 90, 70 and 100%.
All frames were saved. All ten verdicts were then played in virtual time, with the expensive indexer and no fault (20 seeds). 0.5.0 and today's code had the
same medians and worst times. The halved hit rate was late 8 times, the doubled one 7 times, and no other ever. So a third late verdict, as in the run
with 70%, is not explained.

**Under the one model.** Believing the declared 1.2 s called twofold changes in 1.5 to 1.9 s, and gave 5 false verdicts in 30 first moves whose declaration was too short.
So [the fear of slower upsets stays](../one-model-for-verdicts.md#should-a-declared-upset_s-be-believed) for declared knobs. The drill was not run again.

**Checked again.** A calm jet's twofold changes took 2.1, 3.0 and 5.9 s at the median, p90 and p99 with 1.2 s declared, and 0.4, 0.5 and 0.6 s without a wait (300 changes each).
Today's fears leave the jets with a wrong declaration [at up to 5%](../checking-the-five-percent.md), so they cannot be lowered. The deadline and the 5% on those jets exclude each other.

**For release 0.7.0.** Two runs, which shared a machine and were short of processor time, had 60% and 90% of their verdicts on time. The halved hit rate took 2.4 s in both.

**Since the 5% is held to its upper limit,** [the same changes](../the-five-percent-by-its-upper-limit.md#what-it-costs) take 2.0, 3.3 and 11 s. The case `salt-hutch` of `test_a_twofold_change_is_called_under_salt_or_ice` is an expected failure too.
