# N602: archived pixels left an edge that had room

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** Four seeds lost acknowledged pixels with the archive's disks. The fault plan was then eased.

**Cause.** Repair and draining left out archived pixels, and trimming began at 64 GiB on any disk.

**Fix.** One rule: pixels are left out only where they would take a node past half of its space. Nodes report `spare_bytes` for
that. The seeded plan wipes every archive disk at once again. What a full edge has trimmed, or the archive has sent back while
an edge node was silent, still has its pixels only in the archive.

**Test.** `tests/storage/test_what_the_edge_keeps.py`, `test_repair_copies_archived_pixels_while_there_is_room`, and seed 7100193.

**Cost.** Repair and `retire` move more bytes, and take longer. Large disks fill to half.
