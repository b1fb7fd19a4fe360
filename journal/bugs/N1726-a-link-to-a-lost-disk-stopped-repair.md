# N1726: A link to a lost disk stopped repair

**State.** Fixed.

**Found by.** A model that tested the fixes of N608, N1094 and N1099 on real processes.

**How it showed.** A node whose earlier `data` was lost took no copies of that experiment.

**Cause.** The link that the fix of N608 had made was in the new folder's way.

**Fix.** A node removes its own link if that leads nowhere when it is given copies.

**Test.** `members/earlier_experiments::a_node_that_has_lost_the_disk_behind_its_link_takes_copies_again`. It was not run without the fix;
the finder's case failed without it.

**Cost.** None.

**Rank.** 2
