# A short pause put both copies in one rack for 3 s

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** After a pause of 0.4 s of the other rack's node, the loss of a rack 2 s later lost frames. Retiring a
rack's only node was accepted in silence. A node without `--rack` was preferred as partner on its own machine.

**Cause.** A shunned peer ranked below every other, whatever its rack. Draining counted nodes.

**Fix.** A slow peer gives way only to one as far away. A nearer one is used only from a failed copy until the peer's
next answer. Draining counts racks, and leaving one rack takes `--one-rack`.

**Test.** `tests/storage/test_two_copies.py` and `tests/members/test_refusals.py`.

**Cost.** A slow disk in the only other rack slows saving.
