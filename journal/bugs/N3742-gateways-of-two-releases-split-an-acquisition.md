# N3742: gateways of 0.7.0 beside newer ones split an acquisition

**State.** Fixed.

**Rank.** 2

**Found by.** The model that wrote [the arbiter](../jungfrau-arbiter.md), which named it as a limit.

**How it showed.** An acquisition that began while the releases were mixed became two runs, each of which listed the other's frames as missing.

**Cause.** The arbiter deleted the question that gateways of 0.7.0 ask each other. Each side took the other for dead.

**Fix.** `adapters/sls/old_gateways.py` answers that question, and puts it to those gateways that refuse a claim. As in 0.7.0, the machine with the lowest first number names the run. The new gateways still agree among themselves by ballots.

**Test.** The last two tests of `tests/adapters/test_jungfrau_shared_runs.py`, against a shortened copy of the old rules.
On real processes, two gateways of 0.7.0 were upgraded in turn, each within an acquisition: nine acquisitions gave nine runs, with every tag right. Without the fix, five gave eight runs, and some had their tags swapped. The other nodes ran the new code throughout.

**Cost.** An old gateway keeps its faults. It cannot mark its frames as untagged, and goes its own way after 0.25 s of silence.
