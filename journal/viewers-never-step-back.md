# What a viewer may be shown

## The problem

Several API processes each follow the control store. One that is paused or cut off holds an older result than
its neighbours, and a viewer behind a load balancer, or one that reconnects, may reach it next. The result's own
`age_s` is also only true at the moment when the ledger computed it. It may then sit in a paused ledger, a slow
store, a socket buffer or a paused API process, and clocks on different machines may not be compared.

## Options

For order:

1. **Answer from the process's own copy.** Always available, and free.
2. **Let the viewer send the last version that it saw.** Not built: it protects only viewers that know the rule,
   and `curl` in a loop does not.
3. **Confirm.** Before a viewer's first answer, read the store's head and wait for the own copy to reach it.
   Requests that arrive during a read share the next one, so the store sees one read at a time from each process.

For age, add to the result's own age the time since:

1. this process **received** it;
2. it received the **previous** result, since the ledger computes each result after its previous commit landed;
3. the start of the last **read** of the head that had not yet seen the previous commit. The head is read every 30 ms.

## Measurements

`python -m journal.experiments.viewer_rules`: virtual time, 40 seeds of 60 s, two API processes. About two thirds of the
time one of them, the store or the ledger is paused or cut off, for up to 2 s. A viewer asks a random process every
20 ms. "Falsely fresh" is an answer truly over 1 s old and not marked stale.

| Order | Age since | Answers | Backwards | Falsely fresh | Age error, median | Lowest |
|---|---|---|---|---|---|---|
| Own copy | receipt | 98,354 | 5,548 | 701 | -2 ms | -2,037 ms |
| Confirmed | receipt | 64,925 | 0 | 447 | -2 ms | -1,982 ms |
| Own copy | previous receipt | 98,354 | 5,548 | 29 | +50 ms | -184 ms |
| Confirmed | previous receipt | 64,925 | 0 | 3 | +50 ms | -156 ms |
| **Confirmed** | **read** | 64,925 | **0** | **0** | +62 ms | +50 ms |

## Decision

Confirm, and bound age by reads. Timing from the previous receipt looks sound, and is nearly as good, but a receipt
can itself be late: after a pause, two old results arrive back to back and the second looks new. Only a round trip
that this process started gives a true lower bound on when something happened elsewhere.

The price is a third fewer answers under these faults, since a process that cannot confirm says 503, and ages that
read about 60 ms too high. Two things soften the first. A cluster with a single API process skips the confirmation,
because nobody can be ahead of it. And an open stream needs none, so its viewer is told when it turns stale.

The bound needs two commits after the first read, so a new process shows nothing until a live ledger has published
twice. That also covers a store restored from an old disk, whose head would otherwise be served as if it were new.

The same gap lies between the API and a viewer: one that stops reading for a minute then finds a minute-old event
that says `"age_s": 0.1`. Each event therefore carries the server's monotonic clock. The client pins the first event
to the moment when it sent the request, and later ones by differences, with 0.1% allowed for drift.

## What we got wrong

- The bound rests on "each result is computed after the previous one landed". Reading the ledger after a fault drill had
  shown falsely fresh results, we found that it broke this after a commit whose outcome was unknown: it computed the next
  result while the last might still be in flight. It now commits nothing until an empty commit has gone through.
- Letting an open stream "go on and turn stale" was honest but useless when only that process was cut off: its keep-alives
  held viewers away from the healthy process. It now ends the stream once it has said stale.
