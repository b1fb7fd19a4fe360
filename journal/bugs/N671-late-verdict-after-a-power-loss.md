# N671: a verdict missed its deadline just after a power loss

**State.** Open.

**Found by.** A model that audited release 0.5.0.

**How it showed.** In the drill of three failures, a doubled hit rate was called after 2.29 s, against 2. Another run took 1.40 s.

**Cause.** Not the power loss. The drill's own hits were played at 10 kHz to real edge nodes and a ledger in virtual time, with and without it, and
with the move slightly delayed. At 1.4 s the lower limit of the ratio only just passes 1 (1.03 to 1.07). A tenth of a second of other frames, and the
call takes 0.8 s longer. Lanes and the agent were scripted.

| Delay of the move, s | 0 | 0.05 | 0.1 | 0.2 | 0.4 |
|---|---|---|---|---|---|
| Called after, with no fault | 1.42 | 1.38 | 2.18 | 2.24 | 1.98 |
| With the power loss | 1.42 | 1.38 | 2.22 | 2.22 | 1.98 |

**Fix.** None. The deadline is the median for twofold changes on this jet, so this is N673, which only quicker verdicts cure.

**Test.** `tests/verdicts/test_shift.py`, `test_twofold_changes_on_a_calm_jet_are_called_within_two_seconds`, an expected failure. The drill itself
was not run again.
