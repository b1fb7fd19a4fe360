# A start without the store forgot what was steered

**Found by.** A model.

**How it showed.** With the store 6 s behind the other nodes, 465 of 2,248 acknowledged hits were stored as blanks.

**Cause.** A node asked the store once, then used the cluster file, and lanes followed it back.

**Fix.** A node keeps what was steered in its folder, for such a start. If the steered files cannot be read, it still
uses the steered thresholds. A lane goes back to an older order only for a node that has heard from the store or an
agent.

**Test.** `tests/edge/test_settings_of_capture.py`.

**Cost.** A small file, `reduction`, in each edge node's folder.
