# N666: the table of false verdicts was from an earlier rule

**State.** Open.

**Found by.** A model that read the manual.

**Done.** All 115 jets of the four suites were run on the present rule, with a new seed and undeclared knobs, and so were the times to a verdict.
[The manual's tables](../../docs/reference/verdicts.md#false-verdicts) now hold only those figures. No jet had over 3.1% of false verdicts.
The old table of times was too hopeful for undeclared knobs: 29% of changes of 1.3 times are called, and not 64%.

**What is left.** Only two jets had 1,000 moves, and most about 100, which cannot show that a share is under 5%. That would take about four hours on four cores.
Recorded runs were not played. On `long drop-outs` the intervals of hit rate and yield missed in 8 of 96 stays, which may be chance. The audit still does not judge the 5%.

**Test.** What is missing is a measurement. So the expected failure in `tests/verdicts/test_published_figures.py` only reads the sizes in the manual's table.
