# Repair waited 5 s for a node that was known to be gone

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Two disks lost 4 s apart cost 1,892 frames.

**Cause.** A refused connection counted as silence.

**Fix.** A peer that refuses connections or questions, or whose address leads to another node, is not believed at all.
Repair begins within about half a second.

**Test.** `tests/storage/test_two_copies.py`.

**Cost.** A plain restart of a node makes the others copy what the archive lacks while it is away.

**What failed, and what is left.** A second disk that goes before the copying has ended still takes the frames that the
two shared. They were acknowledged with two copies, and both are gone, so no protocol can help; only a third copy before
the acknowledgement could. That test is an expected failure. A silent node still gets 5 s, since copying on every hiccup
would load a network that may be the cause.
