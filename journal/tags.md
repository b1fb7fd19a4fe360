# Tags for pump and probe

## The problem

With a pump laser, 30% hits on one frame and 6% on the next showed as one figure of 18%. The scientist could see neither what the laser
did nor which frames a move had helped. Unless figures are given, the options below were ruled out by reasoning.

## Where a tag lies

| Option | Judgement |
|---|---|
| A new field of `FRAME_INFO` and `ROW` | Changes the wire, the stored format and every sender that builds its rows by position |
| Bits of `slot` or `lane` | Senders may already use them all |
| **The spare byte of a row's `flags`, given beside the block** | Rows of 0.2.2 hold zero there, which means none |

A row holds only what the sender said. The epoch holds the names and the pattern, so a frame's tag is a function of the two, like its marks.
A ledger's entry was full at 48 bytes. Verdicts use a lane's number only modulo 32, so the tag took the high byte of `lane`.

The phase goes by frame number or by slot, and nothing else. A phase counted from the start of an epoch would move with every knob. The bound is
eight tags, because each costs a table of tallies and a weighing. An unknown tag must not cost a frame, nor pass for a known one, so it counts as `untagged`.

Counts are kept for each window and recounted from its entries. A published count is raised to its predecessor's only as far as the whole is, so the
parts keep adding up after a loss. We did not put tags into the published windows. The price is that they may add up to less while a ledger reads its history.

## One allowance for any number of tags

The verdict on all frames already uses up to 4.9% on some jets, so there was nothing to share out, and it must not get slower. A tag's verdict therefore waits
until the move is known to have had an effect, and then takes the usual odds times the number of tags. Without that it needs twenty times more.

At first only the verdict on all frames could show an effect. That failed on just the moves for which tags matter. A contrast that differs between the two epochs shows
it too, and is free of the jet's wander. Times are median / p95 in seconds until every changed tag's yield is called, from 30 and 60 moves:

| Twofold change | Only all frames show an effect | **A changed contrast does too** |
|---|---|---|
| In both tags | 0.93 / 1.58 | 0.93 / 1.48 |
| In one | 1.48 / never | 0.93 / 1.48 |
| In opposite ways | 2.93 / never | 0.98 / 1.43 |

In 1,600 moves without effect, on eight kinds of jet and loss, no tag got a false verdict unless all frames had one too. We did not play the first move that roughens a jet.

The tags of missing frames are unknown. Counting all scattered loss against each tag would have made it look "mostly blanks", which
[the rule for missing frames](missing-frames.md) excuses. So a tag gets the share that a loss of hits would give it, in proportion to its hit rate.

## The contrast

The ratio of two tags' totals is biased if one loses frames while the jet is rich: by over 15% in `tests/verdicts/test_contrast.py`. So tags are compared within groups of
slices. Counting error alone is wrong when crystals stay for several frames or the tags take long turns, so the groups' own scatter is used where it is larger.
It is a question about the laser and not about a move, and has its own 5% for each epoch.

## Overload

A lane that is behind keeps the start of each period of 0.3618 s. At 10 kHz that is exactly 3,618 frames, so of a pattern of 603 frames a part was never kept at ten times the capacity.
Jitter on every period would have lengthened the gaps between fresh results for everyone. Instead the nodes tell the lanes the pattern's length, and these take the first of eight periods that steps
through it. At seven rates from 100 Hz to 35 kHz, each of the 1,024 lengths finds one, and at least four in five keep the usual period.

## Cost

Without tags, before and after the first two changes, on a Zen 5 at a load average of 50 to 80. We did not note the steal.

| Measure | Before | After |
|---|---|---|
| Every verdict of 16 settings in virtual time | | Identical |
| Their CPU time, side by side on one core, s | 6.32, 6.31, 5.23, 5.86 | 6.35, 6.34, 5.23, 5.92 |
| `ledger_load.py` at 10 kHz and 30% hits, alternately, cores | 0.38, 0.37, 0.39, 0.39 | 0.47, 0.34, 0.39, 0.43 |
| The same, side by side | 0.46, 0.46 | 0.41, 0.46 |
| Its memory with compiled kernels, MB | 254 to 257 | 254 to 257 |
| `edge_throughput.py` at 2 kHz, CPU of edge and lanes for a frame, ms | 0.262, 0.231 | 0.251, 0.248 |

## What went wrong

- With eight tags and a stay of 20 minutes, a checkpoint compressed all their tallies for 0.3 to 0.8 s, and the lease lasts 0.6 s. Unchanged chunks are now kept: 0.03 to 0.04 s, and 0.17 s for the first.
- In the same epoch two tags took 60 to 150 ms to weigh. Half of that was three dot products, which wake the threads of BLAS. Without them it is 25 ms.
- Putting the tag into `row_rank` moved its bit for blanks, which the drills' read-back decoded by itself. Every real drill failed for twenty minutes.
- `model/epochs.py` came to import numpy, which `beamloop status` must start without.

## False calls and cost, by case

Moved from the manual, as it stood before release 0.5.0.

`python -m benchmarks.verdicts.tags` plays moves at 10 kHz in virtual time, with stays of 8 s and 10% hits. Of 200 moves without effect in each case:

| Jet and tags | False on all frames | With the tags | False contrast |
|---|---|---|---|
| 10% over 0.5 s: 2 tags; 8 tags | 0; 0 | 0; 0 | 1.0%; 2.0% |
| 30% over 0.5 s, 8 tags | 2.0% | 2.0% | 1.5% |
| 80% over 26 ms; 38% over 18 s. 4 tags | 2.5%; 0 | 2.5%; 0 | 0.5%; 0.5% |
| Turns of 100 frames, and crystals that stay for 8 | 3.0% | 3.0% | 1.5% |
| Slow failures at the centre | 0 | 0 | 3.0% |
| 30% and 6% hits, and half the hits go missing | 0 | 0 | 1.0% |

With `--moves 60 --only Twofold`, it times twofold changes in one tag or both. Like any verdict, a tag's takes at least 1.2 s.

At 10 kHz and 30% hits, a ledger took 0.54 cores without tags, 0.60 with two and 0.68 with eight (`benchmarks/ledger/ledger_load.py --tags`, one run each on a busy Zen 5).
In a stay of 20 minutes, each tag takes about 25 MB more, and about as much again with indexing at the hutch.
