# N666: the table of false verdicts was from an earlier rule

**State.** Open.

**Found by.** A model that read the manual.

**Done.** All 115 jets of the four suites were run, with a new seed and undeclared knobs, and so were the times to a verdict.
[The manual's tables](../../docs/reference/verdicts.md#false-verdicts) hold those figures. No jet had over 3.1% of false verdicts.
The old table of times was too hopeful for undeclared knobs: 29% of changes of 1.3 times are called, and not 64%.

With the seed 730119, `38% over 18 s` had no false verdict in 1,008 moves. `run_trial` then played one-way dips of 10, 30 and 50% with time constants of 1, 6, 15 and 30 s, on 10% over 0.5 s.
Each cell had 1,000 ordinary trials of an undeclared knob after 50 moves, half with the dip at either setting. Two were false, both at 30% and 30 s. A fresh knob has the same wait, and so the same trials.
Those runs came before the fix of [N669](N669-a-hit-that-hangs-the-indexer.md), which changes nothing where no hit hangs.

A model that had not written the rule added the suite `hard-trust`, which found [N1862](N1862-long-upsets-that-vary-were-unlearnt.md). Only the manual's second table was run after that fix. Three of its jets exceed 5%.
Before the fix, the seed 860301 gave these false verdicts in 1,008 moves: steps with moves of 7 s, 34; an extruder that slips, 18; two levels, 19 and 16; halved for 5 to 7 s at 400 Hz, 11;
halved for 2 to 14 s, 51; down 30% for 8 s, 3; indexing halved, 46; a ringing upset, 0; a fourfold flip, 31. On that extruder, the hit rate's interval missed in 12% of stays, which was not traced.

A tenfold change was once seen to end as "likely about as many", at 200 Hz in stays of 3.5 s. In virtual time, all of 45 such changes were called. When the jump came 0.3 s or more before the move,
or 0.7 s or more after it, nearly none was, since it is then a step of the jet. That may be the cause, but those words did not recur.

**What is left.** Few jets had 1,000 moves, and most about 100, which cannot show that a share is under 5%. The last took about 12 minutes of a core, so all would take about 20 hours of one.
Recorded runs were not played. On `long drop-outs` the intervals of hit rate and yield missed in 8 of 96 stays, which may be chance. The audit still does not judge the 5%.

**Test.** What is missing is a measurement. So the expected failure in `tests/verdicts/test_published_figures.py` only reads the sizes in the manual's table.

**Under the one model.** The figures above are of the earlier rules. [The model's entry](../one-model-for-verdicts.md) has what was run since, which is at most 200 idle moves a jet.

[A later sweep](../checking-the-five-percent.md) gave the 16 hardest cases 1,000 idle moves, and most others 100 to 300. All of them at 1,000 would take about 20 hours of a core.

The weights [changed once more](../the-last-cases-over-five-percent.md), after which seven cases had 1,000 idle moves.

[The newest sweep](../the-five-percent-by-its-upper-limit.md) judges by the upper limit. It found the rough jet at 5.0%, which is fixed, and then played the most doubtful cases for 1,000 moves each, on new seeds (N3047).
The tests now compare the manual with that sweep's record, and the expected failure asks for every case.
