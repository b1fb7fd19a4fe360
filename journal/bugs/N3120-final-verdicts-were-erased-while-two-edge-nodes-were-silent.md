# N3120: final verdicts were erased while two edge nodes were silent

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** A ledger started empty while two of four edge nodes were paused. Final epochs were published again without verdict or hit rate, and stayed so when the nodes woke.

**Cause.** The ledger went on after 0.7 s without the batches that its predecessor had counted, and judged their epochs from what was left. Only the counts were kept from falling.
Once the frames were back, the counts were equal again, so the empty judgement was upheld.

**Fix.** While published batches are out of reach, an epoch whose entries lie below its published result or windows is held, like one that is being read again. So is a closed epoch that is
compared with it. A final result is never judged from fewer frames, even when they are lost. Questions about such an epoch are answered with "not known yet". See [the design](../results-never-go-back.md).

**A first fix fell short.** It let the epochs go as soon as their batches had arrived, while their rows still waited to be folded. A final epoch without any frame then ended the ledger
with a division by zero. The seeded simulation found that. Epochs are now held until those rows are counted, and a held hit rate never follows fewer frames.

**Test.** `tests/ledger/test_records_out_of_reach.py`. The case `ages/final_verdicts_are_erased_while_two_edge_nodes_are_silent` failed before, and passes.

**Cost.** An epoch that closes in that state stays `closed`, with its last open verdict, until the nodes are back or retired. The open epoch's verdict rests on the frames within reach.
