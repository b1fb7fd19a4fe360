# Measuring a knob

**The problem.** A knob that may touch the jet waited 4.5 s for each verdict, unless its site declared an `upset_s`. Nobody knows that
number, and one that is too short gives false verdicts. Trusting a knob after calm moves gave up to 13% of those.

**The design.** Moves there and back change nothing, so all that follows one is an upset. The longest of n such upsets is exceeded by
the next with a chance of at most 1/(n+1), whatever their distribution. The verdict takes that out of its 5%, and half of it is the
most that it gives up. Hence at least 39 moves, and 59 by default.

| Choice | Why | The other way |
|---|---|---|
| The client sends ordinary commands | Stop, limits, the log and other people's moves work as for any move | A runner in the API, like that of trials, would outlast its client. Nobody wants a motor to go on for 13 minutes after Ctrl-C |
| All moves carry the count of decisions from the start | A Stop between two moves finds nothing moving, and must still end it | |
| Each direction is the way back equally often, in a shuffled order | Only the way back is watched, and an upset may come in one direction only | A coin, and stays only at home: [N3034](bugs/N3034-commissioning-found-upsets-that-were-not-there.md), [N3135](bugs/N3135-commissioning-missed-the-way-there.md) |
| The outcome lies in the store and in each ledger's file | The ledgers already carry what they learn of knobs into the next experiment so | Editing the cluster file would need a restart, and could not be revoked |
| No bound if a twofold upset could not have been seen | Seeing nothing then proves nothing | |

## What the first version missed

The figures are from `python -m benchmarks.system.commissioning`: 10 kHz, 2 to 25% hits, and the default plan.

- **Weak upsets.** One move shows an upset only from a factor of about 1.5 on, but a verdict calls changes of 20%. A knob that lowers
  the hit rate by a fifth after every move could have got a bound of 0. The mean over all moves, and over those from each side, is now
  tested too. It finds such an upset of 1.5 s as 1.6 s.
- **They then passed for noise.** With that added, 23 of 24 runs still ended without a bound, for "an unsteady jet". The time before a
  move is the stay after the last one, and its unfound upset taught the model that the jet was rough. Leaving out the first quarter of
  that stay gave a bound in 23 of 24.

## Figures

With a seed that had not been used before (77), 30 runs a cell. Each cell has the runs that found a bound, the median bound, and the
chance that the next upset outlasts it. The promise is 1.7%.

| Upsets | Calm jet | Wandering | Drifting |
|---|---|---|---|
| None | 30; 0 s; 0% | 27; 0 s; 0% | 0 |
| By a fifth, for 1.5 s | 29; 1.6 s; 0% | 29; 1.6 s; 0% | 0 |
| Halving, about 1 s | 30; 2.2 s; 0.7% | 25; 2.1 s; 0.8% | 0 |
| Halving after one move in ten, 0.3 to 4 s | 29; 3.7 s; 1.0% | 27; 3.4 s; 1.7% | 0 |

- **A drifting jet cannot be commissioned.** It would hide a twofold upset, so the command gives up. It first checks that after 15 moves.
- **The promise covers the upsets that it sees.** Of 103 rare ones of over 1 s, 9 were missed or read too short, more often at 2% hits.
  An earlier run of 12 gave 3.0% in the last row, on the calm jet.
- **The lag errs on the long side.** On the calm and wandering jets, a true 0.8 s never read shorter, but read up to 3.9 s. A true 0
  read as 2 to 3 s in 2 of 120 runs, both with rare upsets. The steps were too unclear to time in 7 of 240.
- **On real processes,** one run of the command on the demo's beamline, with stays of 2 s, found 0.8 s. Each move there lowered the log
  of the hit rate by 0.9, which faded with a time constant of 0.3 s. It found no undeclared lag, and there was none.
- These jets and upsets are invented. Those runs watched only the hit rate, which [missed an upset of the indexing rate](bugs/N2543-commissioning-missed-upsets-of-indexing.md). Both are watched now.
