# N1044: A large disk with 19 GB free stopped every merge

**State.** Fixed.

**Found by.** CI. A model traced it.

**How it showed.** Fourteen tests of merging failed in CI, on a disk of 252 GB with 19 GB free. They had passed on an emptier one. A user
with such a disk got no merged figure at all.

**Cause.** The merge stopped below a tenth of the disk and 20 GiB, however little it took itself.

**Fix.** It leaves as much free as its own file takes, up to 20 GiB. So it never takes more than half of the room.

**Test.** `refine/live_merging::a_small_merge_goes_on_in_the_last_gigabytes_of_a_large_disk` fails without the fix. The test of a nearly
full disk had called 5 GiB nearly full for a merge of a few kilobytes. It now leaves 1,000 bytes, with the same assertions.

**Cost.** A merge can now take half of the last 20 GiB of a disk that it shares with an archive node.

**Rank.** 2
