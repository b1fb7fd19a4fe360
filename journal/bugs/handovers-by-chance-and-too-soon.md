# Handovers by chance, and too soon after a write

**The lease went back and forth.** A probe waits 0.5 s. With a gateway that answers every agent in about that time, the holder often missed two probes while
the standby got two answers. A standby now claims a path only after eight answers in a row. We count answers and not seconds, since a sound path gives
eight in 1.4 s, while a slow one must pass as many trials as any other. A standby that has just regained a path therefore gets the lease 1.4 s later.

| The gateway answers after (virtual time) | Handovers in 60 s, before | Now |
|---|---|---|
| 0.4 to 0.6 s | 9 | 0 |
| 0 to 0.8 s | 7 | 0 |
| 0 to 2 s | 2 | 0 |

This makes such a handover rare, not impossible.

**A stop could overtake a move.** An agent whose probes fail may still accept a move and write it to a motor record, and it could hand over right after that.
TCP may deliver the write up to 1 s later, and the successor's stop takes another connection. The holder now keeps the lease for 1.5 s after such a write.
Waiting between the end of its work and the release would also do, but nobody would take a stop meanwhile.
