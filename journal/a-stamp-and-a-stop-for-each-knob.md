# A stamp and a stop for each knob

## The problem

An instrument gateway had one stamp and one stop for all its knobs. Three known bugs followed, each with a failing test:

- The agent counted stamps to guess whose lag applied. A nudge that began together with another move had its lag skipped.
- A second Bluesky target for a moving knob stopped every motor, unless results showed within 0.3 s that another was moving.
- Bluesky runs an aborted plan's cleanup before it stops devices, so a cleanup that moved another knob let the aborted move finish.

## Stamps

A reading now has `stamps`, by knob. A knob without an entry uses the shared `stamp`, and all knobs that share a stamp have their
lags waited for when it changes. That deleted the counting of stamps, of turns and of orders, the rule about gaps of 0.1 s, and the
gateway's clock in each reading. The seeded simulation and the audit's instrument lost their allowances for hidden nudges.

Keeping the count for older gateways would have kept the wrong answer for them. So they pay the longest lag of their knobs at every
move, until they stamp those that have a lag. That takes one line. With a `sample` lag of 20 s it is 20 s a move, so the upgrade step matters.

The stamps are not stored. A successor that finds any change waits for all lags, as before.

## Stops

| Option | Outcome |
|---|---|
| A new target always waits for the earlier move | Simplest, and what an older gateway gets. But `stop(knob)` in a plan would still halt the plan's other motors |
| A stop lists knobs | One command is under way at a time, so it could take the place of a stop of everything, or of a colleague's move, and leave those motors running |
| A stop names a move in `only` | Chosen. It is accepted only while that move is under way, so it narrows nothing and halts nobody else's move |

A gateway offers it by having `stop_knobs`. Without that, the stop is rejected, unless the move named all the gateway's knobs or none.
Bluesky's `stop` then falls back to a stop of everything, as it does when its first try gets no answer.

A first version asked `isinstance` of a runtime protocol. Python caches that answer by class, which broke the tests that remove the method.

## Aborts

The RunEngine's `state_hook` fires before the cleanup. Bluesky does not tell a device its engine, and a call such as
`verdicts.follow(engine)` would have left every existing script wrong. So `Knob.set` finds the engine among its callers, and wraps
the hook until the plan ends. A plan that fails with an exception changes no state before its cleanup. Its move runs on
meanwhile, as that of any Bluesky motor does.

## When a lag begins

Moved from the manual, as it stood before release 0.5.0.

| Knob | Its lag runs from |
|---|---|
| One that a command names | The first rest after the order, or after `confirm` |
| A motor record | The last change that its monitors or a reading showed, or the end of a second without a reading |
| A gateway's knob whose stamp or readback changed | The next rest of all the gateway's knobs |
| All of a gateway's knobs, after its restart, or if one moved while the agent was replaced | The same |

## Bluesky's moves and stops

Moved from the manual, as it stood before release 0.5.0.

There is one for each knob with limits. A move is a steering command: it is logged, checked and opens an epoch. It is done
when the new steady epoch has begun, and fails with the reason if it is rejected or the motor stalls. Knobs that are moved
together move one after the other. Pausing or aborting a plan stops the move that is under way, and those that wait are
never sent. Nor are they if an earlier one fails, or if the plan stops only that one: they then fail. A plan that is resumed makes its moves again. A new target for a knob stops that knob's earlier move,
which then counts as done. Other motors run on, unless the instrument's gateway lacks `stop_knobs`. Then a stop halts all motors, and a new target waits for the earlier move to end.

An aborted move is stopped before the plan's cleanup. For that, the knobs wrap the RunEngine's `state_hook` from a plan's first move to its end. Your own hook is still called.

A knob's position is its readback during a move, and after a stop it is where the motor came to rest. Reading it waits up to 30 s for an answer.
A move that follows within 1 s, as a relative one does, fails if that position turns out to be outdated.
