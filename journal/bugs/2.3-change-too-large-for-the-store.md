# 2.3: a large cell file ended every agent

**Found by.** A model that tested 0.3.0 on real processes and had not written the code.

**How it showed.** A valid PDB file of 600 kB from the gateway ended each agent, and for good once the store had been
sealed.

**Cause.** The change was witnessed before the store's client refused its size, so each restore met it again. Stamps and
series ids had no limit either.

**Fix.** A long cell file is kept as its cell alone, a long stamp is shortened with a digest, and a long id or readback
counts as silence. The committer takes only as many changes as fit, and resigns before it witnesses one that does not. A
restore shrinks an oversized entry to what its readers see.

**Test.** `tests/control/test_unreadable_input.py`. `tests/releases/test_poisoned.py` opens a folder that 0.3.0 itself
had poisoned.

**Cost.** None.
