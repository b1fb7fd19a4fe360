# N1075: An upgrade took one virtual disk for two

**State.** Fixed.

**Found by.** A model that tested that fix.

**How it showed.** With one of two archive nodes on one disk upgraded, the edge trimmed. After that disk's loss, 536 of 1,636 hits had no
pixels.

**Cause.** The fix of N606 replaced the disk's name, so the two builds gave different ones.

**Fix.** It adds a name.

**Test.** `net/devices::a_virtual_disk_shares_a_name_with_what_the_last_release_calls_it` fails without the fix. The finder's case passes on
real processes.

**Cost.** None.

**Rank.** 1
