# N3843: ice among the hits hid what `export --follow` lacked

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested on real processes, and had not written the code.

**How it showed.** Both copies of some batches were damaged. The export of the stopped cluster ended with status 0, and lacked 86 of 422 crystals.

**Cause.** It compared all the hits in its parts with a published count that leaves out ice.

**Fix.** Like a plain export, it also compares the frames that the nodes give with those that each result includes.

**Test.** `shots/follow_faults::it_fails_if_both_copies_of_some_hits_are_damaged`, with ice. The finder's case passes.

**Cost.** For a stopped cluster, it reads every row once more at its end.
