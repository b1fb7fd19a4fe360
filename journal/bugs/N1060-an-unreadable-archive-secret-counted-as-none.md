# N1060: An unreadable archive secret counted as none

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** The file belonged to root, and the nodes to another user. The edge deleted pixels on an unproven word, and nothing named
the file.

**Cause.** Not being allowed to read it was taken for not having it, which is right only for tools.

**Fix.** An edge or archive node that has the file and cannot read it does not start, and says why.

**Test.** `deploy/experiments::an_edge_node_does_not_take_an_archive_secret_that_it_cannot_read_for_none` fails without the fix. The
finder's case now ends in its set-up, with that message.

**Cost.** None.

**Rank.** 2
