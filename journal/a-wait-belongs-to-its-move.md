# A wait belongs to its move

**The problem.** A verdict's wait was worked out whenever it was needed, from two settings and the newest measurement. Four bugs came of that:
[N3131](bugs/N3131-upsets-end-was-put-down-to-a-later-move.md), [N3132](bugs/N3132-jet-put-back-got-no-wait.md),
[N3133](bugs/N3133-ledger-with-a-new-disk-forgot-a-wait.md) and [N3134](bugs/N3134-reindexing-judged-old-moves-by-a-later-measurement.md).

**The rule.** When a move settles, the agent stores in its epoch, for each knob that it saw move, what was declared or measured then. Each later epoch takes that over, with the time since.
So one epoch alone says for how long its frames are in doubt. Only frames count as time, so a pause of the detector never ends a wait.

| Option | Why not |
|---|---|
| The ledger walks back through the epochs | It lacks them while it reads the history anew, and would need every measurement and declaration that there has ever been |
| The agent has a watch of its own for the measurements | It was built first. One more connection changed the draws of all tests in virtual time, and a narrow one failed. The agent's one watch now serves both, and a standby knows the measurements at once |
| A verdict against a stay that ended within its wait, if the same knob moves again | It was built first, since a change beyond both earlier levels is that knob's doing. But it may be the first of the two moves that made it: [N3521](bugs/N3521-second-move-is-credited-with-the-firsts-effect.md) |

**What is not stored.** Longer upsets that the ledgers have learnt from a knob's earlier moves are added when an epoch is weighed. They can only lengthen a wait, and are kept in the store and in each ledger's file.

**Epochs without waits** come from release 0.7.0, or follow no move. The knobs that differ from the reference then get the wait that is in force, unless it was measured later.

**Cost.** About 40 bytes in each epoch for each knob that has moved in the last five minutes.
