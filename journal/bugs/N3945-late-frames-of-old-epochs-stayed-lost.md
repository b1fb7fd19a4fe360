# N3945: the first screen still told of frames that had turned up in old epochs

**State.** Fixed.

**Found by.** The checker of the first screen, in seed 3000511.

**How it showed.** It said that 15 frames were not saved, and none was missing.

**Cause.** Losses followed only the results in the control store. These frames came after their epochs had left it.

**Fix.** When an old result changes, each API process reads again the newest hundred old epochs that it knows to have a
loss. One that started after an epoch had left the store keeps the figure that was stored.

**Test.** `tests/api/test_losses.py`, `test_late_frames_make_good_the_loss_of_an_epoch_that_has_left_the_store`.

**Cost.** At most one question to the ledger every 5 s from each API process, and none without a loss.
