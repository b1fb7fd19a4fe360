# N3863: a partner that waited for a core passed for a full network

**State.** Fixed.

**Rank.** 3

**Found by.** A model that read the nodes' limits in `pixel_path`.

**How it showed.** On loopback, edge nodes named the network as their limit for up to 11% of a run, in 0.7.0 too. Meanwhile they held back the archive's pulls, put off second copies and kept no near misses.

**Cause.** A reader that loses its core while it holds its socket acknowledges nothing. The sender then had a whole buffer in flight and an open window, and took that for a queue.

**Fix.** The network is blamed only if TCP holds bytes back, or its round trip shows a queue of over 10 ms. In the traced cases nearly all had been sent, and the queue was under 7 ms.

**Test.** `test_late_acknowledgements_alone_do_not_show_a_full_network`.

**Cost.** A full network of over 3 Gb/s whose switch holds a whole socket buffer passes for a lack of processors.
