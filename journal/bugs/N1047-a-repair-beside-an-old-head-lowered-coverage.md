# N1047: a repair beside an old head lowered coverage

**State.** Fixed.

**Found by.** A model that tested the core, in a random storm of faults on etcd.

**How it showed.** A viewer who went from one API process to the other saw an epoch fall from 1,852 included frames to 313, the list of epochs shrink,
and two open epochs in one list.

**Cause.** A ledger whose commit had failed, and which then led again, wrote those results first in a commit without a head. That is meant for a restored
store, which has no head. Here the old head was still there. An API process that read the store afresh took head and results for one commit, and showed
them. One that had followed the store held them back.

**Fix.** No result is ever stored beside an older head. A store that has lost nothing gets no repair: what a commit failed to write goes with the next
ordinary one, as it does within a tenure. A repair of any other store deletes the head first.

A list also had two open epochs when more than six began at once, since a commit works out only six results, newest first. The epoch that was current is
now always among them.

**Test.** `tests/ledger/test_lists_of_epochs.py`. Both tests failed first, and so did the tester's script on real processes. That script waits for a commit
without a head, which no longer comes. So after the fix it was run with the ledger paused at its first commit of any kind, and passed.

**Cost.** None known. While a ledger of 0.5.0 leads, the bug remains.

**Rejected, on paper.** Deleting the head in every repair would give viewers errors after an ordinary failover. A fix in the API cannot work, since the
older results are gone from the store.
