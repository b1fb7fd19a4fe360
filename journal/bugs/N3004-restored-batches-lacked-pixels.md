# N3004: batches that the archive had sent back stayed without pixels

**State.** Fixed.

**Found by.** A model that audited release 0.7.0.

**How it showed.** After an edge disk was rolled back while the other holder was down, 697 hits had pixels in the archive, but on fewer than two edge nodes.

**Cause.** While an edge node is silent, the archive sends back only rows. It never sent the pixels after them. That state was reproduced in virtual time; the audit's own run was not repeated.

**Fix.** It remembers such batches. Once every edge node answers and none has their pixels, it sends them whole to two nodes, as far as those have room.

**Test.** `test_the_archive_gives_pixels_back_once_a_silent_node_turns_out_to_lack_them` gave no copy without the fix.

**Cost.** Those pixels cross the link twice.

**What is left.** An archive node forgets the list when it restarts. The pixels keep their two copies in the archive.
