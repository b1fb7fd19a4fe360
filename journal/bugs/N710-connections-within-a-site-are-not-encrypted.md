# N710: Connections within a site are not encrypted

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** After the opening proof, packets carry only a checksum. Every lane holds the secret that can steer, and a leaked secret
is replaced only by restarting all nodes.

**Cause.** The hutch is one rank, on a network that is taken to be private.

**Fix.** In part. Lanes now have `lane.secret`, which opens only the port for frames and the reducers' files (`tests/net/test_ranks.py`). A gateway still needs the hutch's,
since agents dial it. The rest needs TLS within a site, and two secrets at once.

**Test.** `net/ranks::a_connection_within_a_site_is_encrypted` is an expected failure.

**Cost.** None.
