# N666: the table of false verdicts was from an earlier rule

**State.** Open.

**Found by.** A model that read the manual.

**Done.** The first 20 rows of `odd-trust` were run on the present rule, with a new seed, undeclared knobs and shifts of 24. They are in [the manual](../../docs/reference/verdicts.md#false-verdicts).
One is over 5%, which is [N663](N663-first-upset-of-a-trusted-knob-was-called.md) and has an expected failure there.

**What is left.** The other rows and suites, 1,000 moves a row, and the times to a verdict. The audit still does not judge the 5%.
