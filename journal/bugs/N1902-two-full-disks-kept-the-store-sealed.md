# N1902: Two full disks kept the store sealed

**State.** Fixed.

**Found by.** The model that found N1900, by reading. Another showed it in virtual time.

**How it showed.** Something else had filled two of four edge disks to the last byte. The other two nodes carried on, until the store
restarted. It then stayed sealed, with an alarm that asked for nodes that were running.

**Cause.** An opening has all edge nodes but one sync a term, below which they refuse agents. A full disk did not take that file.

**Fix.** A node without room makes an empty file `TERM.term` instead, and starts from the highest term that it finds. The name lacks the
seal, so an opening that meets the node again after its restart claims a later term. A disk that takes no empty file still counts as failed.

**Test.** `control/dead_racks::the_store_opens_beside_two_full_disks_and_their_nodes_remember_the_fence`.

**Cost.** One empty file stays for each opening that met a full disk. Release 0.5.0 does not read them.

**Rank.** 2
