# N2547: false verdicts when the ledger fails over beside a slow indexer

**State.** Open, and not traced.

**Found by.** A model, in [the sweep](../checking-the-five-percent.md).

**How it shows.** `slow failures, ledger failover` gave 6 false verdicts in 112 idle moves, in virtual time. The same centre without a failover gave none.
That may be chance, but it should be treated as a wrong answer until it has been traced. The metric was not noted, and earlier commits were not run.

**Test.** None. `python -m benchmarks.verdicts.false_verdicts --seed 904417 --moves 100 --only "ledger failover"` shows it.
