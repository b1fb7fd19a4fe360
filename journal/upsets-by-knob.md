# Upsets are learnt for each knob, from a wary start

## The problem

Release 0.4.0 presumed that no upset lasts over 1.2 s until one had, and watched only 10 s of a stay. A first halving that held for 1.5 to 3 s was called in
57 of 100 shifts, and one of 12 s at every move. What it learnt was one score for all knobs, handed from epoch to epoch, and lost with the checkpoint.

## Options

| Option | Result |
|---|---|
| A wary start and a watch of 30 s, with the old score | Passed the three tests in an earlier trial. Not taken: an upset of 31 s is still called for ever, and a smooth one never lengthens the wait |
| Believe one step back at any time | Not built. By a rough estimate, a jet that steps once in 120 s undoes one twofold change in twelve by itself, and each would make some 20 verdicts wait for up to two minutes |
| **A list of each knob's last 22 moves, with when each jump went back** | Taken. The later and smoother a return, the more often it must recur at the same time. Accounts of a move merge, so both indexers, checkpoints, the store and a file feed one list |
| Also watch the swing from 1.2 to 2.5 s, which a longer stay averages away | Built and removed. A flickering jet had 17 false verdicts in 406 with and without it, and more changes on a drifting jet were never called (16% of 406, against 12% of the first 210) |

Ten calm moves earn trust because p(1 - p)^10 is under 3.6% for any chance p of an upset. A declaration below 1.2 s does not shorten the wait, which also guards against flicker.

## A wrong guess

On the flickering jet the new rule gave 17 false verdicts in 406, against 12 before. I took that for too little wariness. A list of the false verdicts showed two older faults.
Half a second without hits just before a move passed for a step, and became the level to compare with. And a call had to hold on the settled level's value, but not on its error.
With both mended, 0 of 602 were false, on a fresh seed.

## Before and after

False verdicts with `upset_s = 1.2` declared, which is wrong for these jets. Seed 771203; 400 moves before, and 200 after, without the two mends above. docs/reference/verdicts.md has the final figures.

| Jet | 0.4.0 | After |
|---|---|---|
| Two knobs in turn, one down to 0.4 for 2 s | 2.2% | 2.0% |
| Halved for 5 to 7 s; for 1 to 3 s | 1.5%; 3.4% | 2.0%; 2.9% |
| Halved, back over 6 s; sinks by 1.5 s, and back | 1.0%; 3.0% | 0.5%; 0 |
| Back over 3 s, on 38% over 18 s | 2.0% | 2.0% |
| Two levels; 30% over 3 s | 1.7%; 2.5% | 2.4%; 2.4% |
| Halved for 12 to 18 s; back over 15 s | not run | 2.0%; 1.5% |

## Cost

An undeclared knob's first ten verdicts take 4.5 s. On a jet that steps by itself, with a twofold change at every move, 33% of 224 calls came later than 5 s, against 21%,
because some of its steps pass for upsets. On 38% over 18 s, 21% of 336 twofold changes are never called, against 13% of 1,008 in 0.4.0 on another seed. It was 12% of 210
before the two mends above, on a third seed, so the cause is not isolated. The likeliest are smooth returns by drift that pass for upsets. A wrong declaration costs one false verdict for each knob, where it cost one for the shift. The benchmark turns one knob, so it does not show that.

## Review: drift that passed for upsets

On one seed (918377, 336 twofold changes on 38% over 18 s), 0.4.0 never calls 59, and the rule above 70. So 0.4.0's 13% was a lucky seed, or shifts differ more than was thought.
All 11 more lay in 4 of 24 shifts, where two smooth returns by drift had taught waits of 10 to 15 s. The two mends above cost nothing.

Moves were recorded once, at 2 kHz in shifts of 24, and rules were tried on the record. A move counts as false if it was called and the rule had learnt no wait.
"Mixed" is a knob of which half the moves are real changes, and a quarter or an eighth make a smooth upset.

| Rule | Result |
|---|---|
| Over half of the jumps must return, not a quarter | Mixed: 10 false in 125, against 6. Not taken |
| Subtract the jumps that grew | Waits after 10 to 14% of moves in long drifting stays, against 19%. It needs a second search. Not taken |
| **Count returns from rises and from falls apart** | Waits after 1% of moves on the drifting jet, against 3%, and no more false ones. Taken |
| **A return is sudden if the jet, as known before the move, makes it with a chance under 3%** | Mixed: 14 false in 179, against 20. With 1% it was 18. Waits on the drifting jet: 2%. Taken |

With both, 60 of the 336 are never called, and 21% are later than 5 s (0.4.0: 22%).
The mixed knob is still over 5%. Its 16 shifts had only 11 moves without effect each, so one unknowable first upset in each would already be 9%. Longer shifts were not measured.
That guess was wrong: [smooth-upsets-and-the-level-after.md](smooth-upsets-and-the-level-after.md) has the cause and the cure.

## How upsets are learnt, and what no rule can do

Moved from the manual, as it stood before release 0.5.0.

A move may upset the jet or the crystals for some seconds, after which all is as before. Until it ends, an upset looks just like a real change. So a verdict waits for the
longest upset that any of the moved knobs may make, and is about the level after it. The jet may have changed by itself meanwhile, so the call must also hold on the
level during the wait, as far as this jet could have gone in that time. On a jet that often steps, a change that shows only after the wait is therefore not called.

Each stay is watched for up to five minutes, to see whether the move's jump goes two thirds of the way back. A jet also undoes some real changes by itself. So returns
count as upsets if those in one direction, at about the same time, are more than this jet would make alone. One is enough on a calm jet, or if it is a step within 10 s.
A return after more than 30 s must come three times, and after two thirds of the knob's jumps.

Of knobs that move together, those with the longest wait answer for an upset, or all if it outlasts that wait. A steered threshold waits 1.2 s. An epoch with nothing changed waits as if every knob had moved.
If you move on before a wait of over 1.2 s has ended, the next call must also hold against the level before both moves.

`python -m benchmarks.verdicts.observer` gives the share of halvings that the best observer calls, who knows the jet, has only one harmless move to rule out, and may
be wrong about that 5% of the time.

| The harmless move | By 2 s | 3 s | 5 s |
|---|---|---|---|
| Halves the rate for 2 s | 5% | 100% | 100% |
| Halves it for 3 s | 5% | 5% | 100% |
| Halves it, to come back over 3 s | 90% | 99.8% | 100% |
| Halves it, to come back over 10 s | 27% | 54% | 94% |
| Halves it, to come back over 3 s, on 38% over 18 s | 51% | 62% | 71% |
| The same on a fast, bursty jet, after a stay of 3 s | 31% | 58% | 92% |
