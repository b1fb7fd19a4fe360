# `single_copy_batches` read 0 before anybody had compared

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** A script that replaced disks by the manual, polling every 50 ms, lost 4,004 of 4,040 acknowledged
frames.

**Cause.** The gauge was repair's list of work, which starts empty and trusts a silent peer for 5 s. A monitor's figures
for the other nodes can also be older than the new node's.

**Fix.** The gauge counts what no answering peer is known to hold, when it is read. A node that has just started has no
gauge until it has compared, and then also counts what the others hold once. So its own 0 is enough, whatever the others
last said.

**Test.** `tests/storage/test_two_copies.py`.

**Cost.** The gauge is absent for half a second after a start, or for 5 s if a peer is silent.
