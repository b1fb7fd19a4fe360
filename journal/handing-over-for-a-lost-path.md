# Handing a lease over for a lost path

A lease proves only a path to the store. An agent that had lost its instrument or its edge nodes kept it, so results were stale and nobody could steer
until a person switched it off. A ledger that had lost the centre did the same to refinement. The seeded simulation missed this: it heals every fault
before it asks for fresh results. It now also cuts a leader's path in a healthy cluster, and asks after 3 s.

| Option | Outcome |
|---|---|
| The holder resigns when its own work fails | Not built: with a dead instrument the lease would go round for ever |
| Compare the holder's failed readings with a standby's probe | Not built: a gateway that refuses every reading still answers a probe, so each standby looks better |
| A standby reads the counter and the knobs | Not built: a reading of the knobs fences by term, and one of the counter changes which frames count as late |
| All agents probe alike, and the holder compares | Chosen. It is the ledgers' rule with one more field, now in `control/handover.py` |

- Paths are compared in a fixed order, so no two nodes can each look better to the other. The store comes first, or a standby without it would be
  offered the lease again and again.
- The lease goes to a named node. Released to anybody, it could pass between two blind agents while a third has the path. The pause after a release went with that.
- A probe is repeated after 0.2 s and waits 0.5 s, so two agents notice one fault up to 0.7 s apart. A difference must therefore last for 1 s.
- A ledger that has stood down for lagging is not given the lease for its path within 30 s. It would hand it straight back. Since [N2821](bugs/N2821-a-ledger-that-stood-down-does-not-relieve.md), that holds from the second time in a row.

On real processes, in network namespaces with etcd, on four shared cores, one run each:

| Fault | Cost |
|---|---|
| The active agent loses the gateway, at 500 Hz | Stale for 1.4 of 30 s; 6 of 6 moves accepted; no frame unsaved |
| It loses the edge nodes | Stale for 1.1 s; likewise |
| It loses a motor record's IOC, at 300 Hz | Fresh after 2.2 s, and a move accepted after 2.4 s. In mid-move: fresh after 2.0 s, and the move settled |
| The active ledger loses the centre | Handed over after 3.1 s, of which 1.5 s is the silence that ends a broker's session |
| Both lose the gateway, the IOC or the centre, for 3 s and for 6.4 s | No handover in the six runs |

Each agent of several sends about 25 small requests a second, and 5 more for each PV. When a path returns to all, a standby that reconnects over 1 s
sooner gets the lease, once. A holder that cannot reach the standby keeps the lease.

## A holder that cannot ask its standby

It kept its lease. Releasing it on suspicion would flap when all have lost the path, so it now writes its fitness into the lease, which standbys poll anyway.
In virtual time the standby has taken over within 3 s, and nobody does when all lose the path for 1.3 to 7.4 s.

## The paths and their times

Moved from the manual, as it stood before release 0.5.0.

A holder that has lacked a path for 1 s, while a standby has it, hands the lease to that standby. If all lack it, the lease stays where it is.
A standby agent has a path once eight probes in a row have been answered. No agent hands over within 1.5 s of writing a move's target to a motor record.

| Role | Paths, each outweighing the later ones | From the fault to the handover |
|---|---|---|
| Agent | The store, two edge nodes, the number of motor records and gateways, any counter | About 2 s. Steering goes on at once, unless a motor record's move may be in flight |
| Ledger | Any broker. Fresh counts come first | About 3 s |

The holder must reach the standby to learn this. A standby agent raises a `network:` alarm for a path that it has lacked for 3 s.
