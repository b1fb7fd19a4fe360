# Judging in a second process

## The problem

One turn of the leading ledger's loop folded, weighed, compared and composed without yielding. Judging was 28 to 52% of the loop, and its longest step took 44 to 98 ms
([N3116](bugs/N3116-the-ledger-waits-behind-the-lanes.md)). In `ledger.freshness`, with half a core and a move every 2 s, 0.7.0 was fresh for 56% of the time, and one verdict of ten came before the next move.

| On a Zen 5, for a stay of 2 s | ms |
|---|---|
| Weighing, for each of the two indexers | 5.1, and 6.3 once it is closed |
| Comparing two epochs | 0.9 |
| A verdict whose comparison is remembered | 0.06 |
| Pickling its evidence, which is 43 kB; loading that | 0.35; 0.17 |

A round for the current epoch is two weighings, two comparisons and their quick statements, or about 14 ms. So ten rounds a second need 0.14 cores, wherever they run.

## What the second process holds

| Option | Judgement |
|---|---|
| All evidence and standing calls, fed with changed tallies | Not built. It needs its own checkpoint, in step with the ledger's, and a restart would have to restore up to 216,000 epochs. Every question would cross the pipe |
| A thread | Not built. Weighing is mostly interpreted, so it holds the GIL |
| Reviews that await | Not built. A fold may retire or reindex an epoch at each wait, in the middle of code that assumes one instant |
| **Nothing. It runs pure functions** | Chosen. The ledger can make any calculation itself, so the child's death, lag or absence changes no answer. Checkpoints and takeovers are as they were |

The reviews stay synchronous. One that needs an unknown answer is abandoned, and run again when that has come. The run that succeeds is a single step, as before.
A run costs 0.3 to 1 ms, and a round takes three. Tables are sent in pieces of 32 kB, and only those that have changed.

A commit carries the last finished assessment with its own counts. Before the first, it carries what was published, or "Too early to tell" with the right `against` and `wait_s`, which clients read.
Retiring an epoch has left the fold too. A result is final only with an assessment that was made after that.

Verdicts need not fall silent when the judge lags: after 2 s without an answer the ledger replaces the child, and judges in short steps meanwhile.

## What each change gained

`python -m benchmarks.ledger.freshness`, on a machine with a load of 20 to 40. Equal runs differed twofold in their time to a verdict, so small differences mean nothing.
The ledger and its child share half a core. Each figure is one run, and the first three rows were made before the fold became [brief](a-brief-fold.md).

| Step | Fresh with moves | Verdicts before the next move | Cores: ledger + child |
|---|---|---|---|
| 0.7.0 | 56% | 1 of 10 | 0.5 |
| The child, with one calculation a request | 99.7% | **0 of 10** | 0.42 + 0.04 |
| Both indexers in one request, no reweighing of older epochs for the current one, and slow commits less often | 100% | 2 of 5 | 0.41 + 0.10 |
| With the brief fold, and the loop at niceness -15 | 100% | 10, 1 and 4 of 10 | 0.41 to 0.46 + 0.05 to 0.08 |
| The child at the loop's niceness | 100% | 9, 10 and 10 of 10, after 1.39, 1.14 and 0.89 s | 0.40 + 0.11 |
| A round at most every 60 ms, and a shorter pause after slow commits | 100% | 10 of 10, after 0.53 s | 0.36 + 0.11 |

The freshness of the second row is not all this change's: [the tighter age](the-age-of-a-result.md) gave 91% to 100% by itself. With a whole core, before the brief fold, the median verdict came after 0.60 s in place of 1.06 s.

One change was taken out at a time, in the fourth state. With all in, that run had 10 of 10 after 1.02 s.

| Without | Verdicts | Remark |
|---|---|---|
| The pause after slow commits | 5 of 10 | 25 results a second in place of 14, and a 99th percentile of age of 0.21 s in place of 0.26. That is what the pause costs |
| Joint requests | 10 of 10, 0.74 s | No gain is shown. They halve the requests of a round, which mattered before the fold was brief |
| The pauses of older epochs | 10 of 10, 0.51 s | No gain is shown in verdicts. The child took 0.10 cores in place of 0.08 |
| **The child**, so that the ledger makes one calculation a step | 10 of 10 twice, 0.76 and 0.45 s | The longest step was 13 to 14 ms, and the loop was never idle |

**On one shared core, the child gains nothing over short steps.** Most of the gain there is from taking judging out of the commit. The child takes 0.1 to 0.26 cores off the loop where there is another core,
and bounds the step on slower processors and for long epochs. Choosing between the two by the measured delay was not built, since it would put judging back on the loop whenever the machine is full.

## Wrong guesses

- **We expected a request to take the child's 5 ms.** It took 50 to 100. A loop that commits as often as it can is never idle, and a request needs several of its turns. The hutch's indexer starved in the same way.
- **We ran the child at niceness 0,** since raising the ledger's children had once cost frames. When the loop was raised to -15, the child starved behind it. It is now raised too, once it has warmed up. Its pauses bound what it takes.
- **We sent the quick statement all earlier stays within its reach.** With 300 short series that was 300 epochs' evidence a request, and two tests ran for minutes. It now gets six, and asks for more if it has read them all.
- **We let the current epoch be assessed after every fold.** With short stays, 25 rounds a second cost the loop 0.1 cores in attempts and pickles, and a result cost 1.52 times as much as at rest. A slice lasts 50 ms, so most of those rounds had nothing new.
- **Before its first assessment, a reindexed epoch lost its hit rate** for one commit. The seeded check that nothing steps backwards found that.
- Pickle's protocol 5 gives each small array two more objects. An evidence had 153 for the collector to walk, and has 23 with protocol 4.

## What it costs, and what is left

- Each ledger has one more process, a standby too.
- A final result comes about two commits later. The figures of epochs before the compared one follow their counts by up to 1 s.
- The longest step still misses 10 ms on a busy machine: it was 15 to 18 ms in three runs, and 11 ms in the last. Those steps are folds and checkpoints.
- Some judging stays on the loop: tallying, the comparisons of the search for the best setting (2 to 3 ms a step), viewers' questions, and the first commit of a tenure. So does weighing for a checkpoint that a move has just overtaken.
- After twenty minutes, the tallies of three or more tags exceed the 64 MB of pieces that the child keeps, and are sent whole. That was not timed.
