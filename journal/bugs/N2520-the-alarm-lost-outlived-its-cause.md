# N2520: the alarm `lost` outlived its cause

**State.** Fixed.

**Rank.** 2

**Found by.** A model that read the alarms of a surge on sixteen edge machines.

**How it showed.** Two archive nodes were briefly silent. For 13 s the others said that pixels were lost, and told the operator to put the archive's folders back.

**Cause.** One task looked for lost batches and then read their rows from the edge. On a full link that reading took many seconds, and no new look was made meanwhile.
The alarm joined the old finding to the present list of silent nodes, which was empty.

**Fix.** Looking and reading are separate tasks, and the alarm leaves out whatever an answering node holds now.

**Test.** `test_the_alarm_ends_as_soon_as_the_holders_answer_again_though_the_link_is_slow` in `tests/archive/test_losses.py`.

**Cost.** None.
