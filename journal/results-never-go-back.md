# Results never go back

In 0.7.0, coverage could fall to 0, final verdicts could be erased, and two API processes could disagree (N3120 to N3123).
A model's review traced these to three structures. This page gives the choices that a model made in removing them.

## A read is whole, or it raises

`RangeReader` returned whatever came. Each caller looked at the silent nodes by its own rule, and `export --follow` did not look.
It now raises `Incomplete` if all copies may be on silent nodes, or if a listed batch is not given. So does `read_own`.

Using less is a choice of the reader, not of each call, since helpers such as `find_unplaced` serve both kinds of caller.
The export, the audit, users' functions and the samples for completeness and merging ask for a partial reader. The first three report what it lacks.
The samples are valid with fewer crystals. One silent node never raises, since every acknowledged batch has a second copy.

## A ledger that lacks what its predecessor counted

| Option | Judgement |
|---|---|
| Wait until every batch is read or lost | It is simple, but no result is fresh while two nodes are silent |
| Keep the catch-up running without a limit | New epochs count as unread until it ends, so no move would get a verdict |
| Hold each epoch that lies below what was published | Chosen. It uses what already carries the results of unread epochs |

The 0.7 s and the 30 s remain, but they only decide when current results go on. What is published no longer depends on them.

## Only a committed result is published

| Option | Judgement |
|---|---|
| Fence the log | It does not help: the deposed ledger may save before it is deposed, and lose only the commit |
| Commit again what the log has above the head's `old_version` | A later commit of the same ledger raises that version, without holding the result |
| Say in each record which results are uncommitted | Chosen. An older build ignores the field |

## One join

`Standing` lists the counts that never fall. It replaces `is_further` and `_rank`, and `furthest` is the join.
If one result covers the others, it is the answer, byte for byte. That is always so among committed results. Otherwise the furthest gets the higher counts, and is not final.

`furthest` does not depend on order or repetition at all. Joining in pairs gives the same counts in any order.
Among three results of which none covers another, it may take the intervals and the verdict from a different one. Curing that needs a set of results for each key,
and such a result is replaced at the next commit anyway.

A final result may correct its hits downwards, so its hits do not enter the order. `lost_frames` and `no_jet` of a window used to come from the first argument in a tie. They now rise like its hits.

`result_above` remains for a ledger's own new result, whose figures must win. `_says_all` in the checkpointer remains too, since it compares a result with entries, not with another result.

## The seeded simulation

Seeds from 3000000 make all but the newest three epochs old. They silence any two edge nodes while the ledgers, and sometimes the store, start empty.
They also cut a leader off just as late frames arrive. A viewer asks every API process for every epoch after each step.

With the ledger and the API of 0.7.0, seed 3000001 found an outdated old epoch (N3122), and 3000002 and 3000003 found final hit rates that changed (N3120). None of the three showed N3121.
With the fixes, about ten seeds were run, where 500 were wanted, since one takes two minutes of a core. One found the crash that N3120 describes.
Seed 3000007 failed a later check of handovers, since a ledger that has stood down is not given the lease for 30 s. So these faults now come last, which changes what each seed does. The runs on 0.7.0 were before that.
