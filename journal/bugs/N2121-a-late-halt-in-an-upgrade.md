# N2121: a late halt reached idle motors during an upgrade

**State.** Open. No fix has been tried, and there is no test yet.

**Found by.** A model that tried to break the fixes after 0.6.0.

**How it showed.** The audit's `--upgrade --store etcd --rate-hz 400 --seed 11` ran once, from 0.6.0 to this build, back and forwards again, on four overloaded cores. The lanes stayed on 0.6.0. Of 78 checks, 75 passed, and none of 105,666 acknowledged frames was lost.

- `moves_happen_once_and_in_order` failed. The motors got a halt 2 s after the client had sent a retry that was rejected. Nothing was moving, and the only running agent was of 0.6.0. A later retry was unanswered, so the checker may be at fault.
- `upgrades_cost_nothing` failed. The lanes gave up 61 unacknowledged blocks as not reduced in time, 60 of them on the way back. Lack of CPU is likely, but was not shown.
- `service_returns` failed, because the tester ended the closing export. Resumed, it wrote all 28,473 hits.

**Repeated** with the same options on eight cores of its own, from 0.6.0 to the build with the new credit, back and forwards again. No block was given up, of 32,679 acknowledged frames, and the
slowest acknowledgement took 0.65 s. All three checks above passed, except for the part of `upgrades_cost_nothing` that looks for a field which only the audit's own patched build stores.
One clean run does not explain the halt. New lanes beside old nodes have still not been tried.

**Two other finds of that tester.** After a noisy module was unmasked and masked again, the epoch warned `jet off` though hits kept coming (N2122, probably with N2100's cause). Under a mask of 62%, the stored peaks of near misses depend on the masked pixels, so a user metric can see them (N2123).
