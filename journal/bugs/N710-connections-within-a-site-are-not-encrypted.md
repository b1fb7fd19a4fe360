# N710: Connections within a site are not encrypted

**State.** Fixed, within the limits below.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** After the opening proof, packets carried only a checksum, so anybody on the path could add a command. Every lane and
gateway held the secret that can steer.

**Cause.** The hutch was one rank, on a network that was taken to be private.

**Fix.** Lanes have had `lane.secret` since 0.7.0. A gateway that moves no knob now needs only `gateway.secret`: an agent whose greeting it
turns down dials again with that. Every packet has an HMAC over all but its pixels, and every connection that carries no frames or copies
has TLS. Both ends agree on that inside their proven badges, so 0.7.0 still connects, and nobody without the secret can strip it.

**What was not chosen.** TLS with the authority's certificates alone: workers and lanes have none, and the centre's would have let its
holder take over a connection after the hutch's proof. So the listener names its certificate in its badge, and the dialler is known by its
MACs. A MAC over the pixels too would take a second of a core for each GB, at each end.

**Test.** `tests/net/test_on_the_path.py` and `tests/net/test_every_secret.py`. On real processes, a sender with only `gateway.secret` was
counted, merged and exported whole, and a 0.7.0 cluster was upgraded under beam.

**Cost.** Processor time of both ends together, on a crowded machine, in three alternating runs:

| | Before | After |
|---|---|---|
| Opening a connection with TLS | 0.8 to 1.0 ms | 7 to 11 ms. A whole cluster of 15 nodes opened 6 a second |
| A small call with TLS | 73 to 96 µs | 118 to 219 µs |
| A small call on a connection for pixels | 350 to 372 µs | 404 to 456 µs |
| Large answers with TLS, such as the pixels that exports and workers read | 0.5 to 1.1 s/GB | 2.1 to 2.5 s/GB |

`benchmarks.storage.pixel_path --beforehand --archives 0` gave 192 and 606 hits/s without the MACs, and 326 and 594 with them. The machine
was too crowded to show any difference.

**Left.** Frames and their copies can be read on the path, and their pixels altered. A JUNGFRAU's gateway steers `dead_rows`, and so needs
the hutch's secret. A gateway with only `gateway.secret` has no certificate, so its readings have MACs and no TLS. A leaked secret is still
replaced only by restarting all nodes.
