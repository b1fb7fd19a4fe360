# N3123: two viewers made old epochs vanish

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Two viewers asked for one page of old epochs at once. That API process then gave the page without them, and 404 for each.

**Cause.** The second answer made room by evicting the epochs that it had just brought, and then noted them as kept, with a size of 0.

**Fix.** Room is made first, and one operation stores an epoch together with its size.

**Test.** `test_two_viewers_who_ask_for_the_same_epochs_while_the_cache_is_full_both_get_them` in `tests/ledger/test_old_epochs.py`. The case `ages/two_viewers_make_old_epochs_vanish` failed before, and passes.

**Cost.** None.
