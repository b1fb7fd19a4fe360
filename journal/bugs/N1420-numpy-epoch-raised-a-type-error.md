# N1420: an epoch of numpy's raised a bare TypeError

**State.** Fixed.

**Rank.** 3

**Found by** a model that had not written the code.

**How it showed.** `steer(epoch=np.int64(3))` raised it.

**Cause.** The client checked and converted the epoch, and then sent the one that it was given.

**Fix.** It sends the converted one.

**Test.** `tests/api/test_client.py::test_an_epoch_may_be_a_numpy_integer`, seen to fail without the fix.

**Cost.** None.
