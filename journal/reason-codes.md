# Reasons have codes

**Problem.** Eleven places decided by the words of a sentence: whether a turn by hand outdates a client's epoch, whether a stop is sent again, whether a
time-out holds, and more. Rewording a message would have changed what moves.

**Choice.** Fields beside the sentences: `Reply.code`, `Decision.failure_code`, `Epoch.by_hand`, `Permit.stopped`, `Problem.code` and `Result.targets`.
A warning's condition, before its colon, was a code already.

| Option | Why not |
|---|---|
| Warnings as objects | Every program that reads `warnings` as strings would break |
| A new condition `hand:` | Programs that look for `readback:` would miss it, and they could still not tell which knob |
| Rewrite the store at the upgrade | The witness, backups and archives bring old records back. `control/old_reasons.py` migrates on reading |

**Test.** `tests/control/test_reason_codes.py` runs the agent with every sentence replaced, and looks for such matches in the source.

**What is left.** `headers.py` finds its own warning by a shared prefix in order to replace it, and `advice/wording.py` trims its own instructions. Both change only words.
