# Counts follow all of a frame's records

Two counts were wrong although the records showed it. Stray hits under the numbers of real blanks were hits (bugs/3.19). Weak plates
beside salt were no hits, though the indexer could index them (bugs/N491). The rules are now in `ledger/counting_rules.py`, once.

## Disputed numbers

| Option | Outcome |
|---|---|
| The hit wins, as before | 600 hits at a setting where the detector saw none |
| The blank wins | A stray blank takes a real hit out of the export, in silence |
| The first or last arrival wins | Two ledgers and a recount disagree |
| **Neither hit nor blank** | Needs no order. Every hit under the number is exported, into `disputed/` |

Strays may be published, indexed and even final before the real frames come. So `hits` must be able to fall, which the floor forbade. Results and
windows now carry `disputed`, and what never falls is `hits + disputed`. The same holds for `hits_refined` and `indexed`.

The old test of a dispute had two faults, which mattered little while it only kept a frame out of verdicts.

- It compared a record's peaks with the winner's alone. With three records, one of another reduction, the answer depended on their order.
  An entry now keeps a code of the peaks apart from its winner. Two flag bytes became one, so it still takes 48 bytes.
- A reducer leaves out the hot pixels that it has learnt. So a hit that was resent to another node could dispute itself, and would now have left the
  export. Numbers of peaks count only in rows without hot pixels.

A hit and a blank with one time are still taken for one frame, since two thresholds give that too. The powder plot and the cell histograms keep a
stray that was drawn before its dispute.

## A lattice overrules the screen

Under screening rules 2, a frame that is dropped for its rings goes to backfill, and is a hit once a lattice is found in it.

| Peak lists, with the built-in indexer | Result |
|---|---|
| 300 plates of 15 spots, each with 30 of salt | The screen drops 131. The indexer recovers 105, so 26 stay dropped |
| 10,000 frames of salt and 10,000 of ice, of 12 to 99 spots, against four cells | None gets a lattice |
| Cost of such a frame, on a shared machine | 1.3 to 1.9 ms for cells up to 79 Å, 7 ms for 150 Å, 33 ms for 281 Å |

| Should recovered hits enter rates and verdicts? | Why not |
|---|---|
| As they are found | Backfill goes oldest first. The earlier epoch would have them and the current one not, so an idle move would be called worse |
| Once the epoch is final | The same bias, between a final epoch and an open one |
| Sample screened frames along with the hits | Unbiased, but an iced jet would fill the urgent sample with frames that cost 3 to 60 hits each |
| **Never** | Chosen. Every epoch's rates rest on the screen alone. The yield reads low by the recovered share, and a warning says so from 2% |

These three were rejected by argument, and not built. The choice was wrong, and screened-frames-in-the-yield.md replaces it and the next paragraph.

Screened frames hold no ticket, so the sample's front never waits for them, and they get no share of urgent work. A slice's turn comes only after all its hits
are answered. Otherwise an outcome would raise the threshold from which remote coverage is counted. `final` waits for them.

A lattice of any version up to the epoch's makes the hit. With only the newest version's, `reindex` would lower `hits`. Frames that only a streak or hot
pixels lit up are not sent: their peaks repeat, so one chance fit would make hits of them all.

Tests: `tests/ledger/test_disputed_frames.py`, `tests/ledger/test_rechecks.py`, and one in `tests/adapters/test_export_whole.py`.
