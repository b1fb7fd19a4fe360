# A move that has waited

## After a turn by hand

**Problem.** A move was answered `unknown` during an outage of the store, and accepted 9 s after somebody had turned the knob. The new agent decided
before it had read the knobs. Tests then showed three more ways, all after acceptance: a slow commit, a silent gateway, and a takeover.

| Option | Outcome |
|---|---|
| A new agent decides nothing before its first reading | Covers none of the other three, and makes Stop wait |
| The gateway compares stamps | Not built: it needs a second check for motor records, and new gateways |
| Fail a move if any knob has moved | Not built: a successor could not finish a move of a gateway's knob and a record. A knob at its target is harmless |
| Refuse all moves while the knobs are silent | Not built: a move during a gateway's restart works today, and the check before sending makes it safe |
| Keep the epoch open until the move is cleared | Tried. Losers of a race were told the old epoch as the current one |
| **A reading before the decision, and one before each try to send** | Chosen: `control/agent/clearance.py` |

A successor need not know whether the move was sent. If a knob rests elsewhere, it was sent or somebody has turned it, and in neither case may it be sent.

**Cost.** Two readings for each move, which are asked for at once. A successor sends a move that may be under way only once the knobs rest.
**What is left.** A turn within `readback_lag_s` of the sending, or during the commit that precedes a write to a motor record.

## After a stop

N170 let a move without `decisions` pass after a needless stop. It is now rejected in that stop's epoch, and the rejection gives the count to send. Accepting any later
command in `after` was considered: two moves that both lay in a paused process would vouch for each other. A trial's moves are exempt, as a stop ends their permit.

## A stop that comes too late

A move was recorded as stopped when the stop was accepted. Looking at the knobs at that moment would miss a motor that arrives while it brakes, so the move
is judged at the next rest. The header's "160 → 100" came from taking a transition's `setting` for targets. A stop has none, and results now name the real ones.
