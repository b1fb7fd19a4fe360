# N3109: trimming deleted rows from a full disk

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Where deleting freed no room, each node deleted its archived segments and then failed to write their rows.

**Cause.** On a full disk, a segment was deleted before its replacement was written.

**Fix.** That is never done. To make room, the node deletes the parity of the segments that it wants to trim, and trims the one with the fewest rows. The scrub writes parity again.

**Test.** `test_no_rows_are_deleted_on_a_full_disk_where_deleting_frees_nothing`. In the case `trimming_deletes_rows_on_a_full_disk`, all 4,036 frames keep two copies.

**Cost.** A disk that another program has filled to the last byte is not trimmed if the rows of a segment are larger than the parity of sixteen.
