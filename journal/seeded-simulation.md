# One code for real machines and for a seeded simulation

## Problem

The promises have to hold under any overlap of faults. A drill on real processes takes minutes and a dozen cores, tries one
ordering, and cannot be replayed. We needed thousands of runs of the real code, each repeatable from a number.

## Options

| Option | For | Against |
|---|---|---|
| Every role as a pure machine of events and actions, under a heap of events | The simplest simulator | The code that drives I/O is then left out, and that is where retries, time limits and commits of unknown fate live |
| A library's fake event loop | Nothing to write | The ones we read about have no disks, no processes to pause or kill, and no seeded order |
| **Ordinary asyncio behind a `Host`, with pure classes for the decisions** | The whole of each role runs in the simulation | It leans on private parts of asyncio's loop, and any stray clock or set breaks replay |

Only the third was built. The loop is under 100 lines. It tags each callback with its process through a context variable, so
a pause holds callbacks back and a kill cancels tasks. Task groups keep their tasks in sets, so tasks hash by order of
creation; a test runs one seed under two hash seeds and compares all output. One set of tests runs against the real and the
virtual host. A seed costs about 2.6 s of CPU when nothing is stuck.

The simulation is judged by the drills' checker, which sees only what the detector and the clients saw.

## What it found

| Seeds | Failed | Causes |
|---|---|---|
| 60 | 10 | Mostly known gaps: no repair, and no witness |
| 2,240 | About 3% | Results held as fresh when up to 5 s old; epochs cut short below published frames after a store was rebuilt; a standby that published from an old map |
| 1,560 | 1 | Coverage fell across a gap in the ledger's terms |
| 5,200 | 4 | A viewer stepped back after a store rollback (2); an empty edge node was taken for a witness; repeated stops restarted a lag |
| 3,500 | 1 | A transition that was too long |
| 3,300 | 1 | The same, by 5 ms |

Most of these need two or three faults in a certain order. Each row is a later commit, and the hand-written tests had caught none.

## What it could not find

- **Anything that costs CPU.** Virtual time charges nothing for it. A lane's quadratic loop passed every seed, and saved 1% of the
  frames on real machines ([lane-credit.md](lane-credit.md)).
- **Anything in the pixels.** The reducer is a stand-in, so the screen that dropped one clean hit in 150,000 showed only in long drills.
- **What its viewers did not look at.** They follow the current epoch. An independent audit that also polled past epochs and
  windows, and that killed many roles at once, found three more breaches after 3,300 seeds had shown none of them.

## Planted bugs

Six of the seven were caught at the first try, within eight seeds. "Publish before commit" passed 25 seeds: a successor waits for
its predecessor's batches, so the early result was hardly ever contradicted. The simulation now notes when each version reached the
store's disk, and compares directly. "Acknowledge before sync" was caught only by luck with syncs of 1 ms, and later not at all,
so its test uses 30 ms.

## The run of 10,240

A run of 3,520 seeds found a ledger that ended on a book which the map had grown during a wait. After that fix, seeds 0 to 10,239 gave two
failures, 3942 and 8903. In both, a knob is turned by hand twice during a commanded move, and the transition takes in 0.4 to 0.6 s of settled frames while
the agent confirms each rest. No frame is miscounted. [watermark.md](watermark.md) has the fix.

## A harsher family of seeds

The audit's breaches needed three things that no seed had. Seeds from 1,000,000 on add them, and lower seeds draw what they did before.

- **Disasters.** One to three times a run, whole roles go at one instant, most often the store and every ledger. Their disks are wiped or rolled back, and
  the next disaster may come 0.1 s later. Edge nodes only lose power, which keeps the run within the promise.
- **Late frames and slow answers.** Blocks are held back for up to 8 s, well beyond the resend window, and a third of the runs have an indexer that cannot keep up.
- **A historian.** It asks any API process for every epoch and its windows, ten times a second.

The test of the family is whether it finds what the audit found:

| Code | Seeds | Failed | How |
|---|---|---|---|
| 37b93a3, before the audit | 45 | 13 | Remote coverage fell; past epochs vanished |
| 85fa963, which failed one audit run in five | 240 | 30 | Remote coverage fell. In seven, only a window showed it |
| With coverage as a function of the durable records | 2,000 | 0 | |

Such a seed costs 4.2 s of CPU.

With the strict rule for transitions, seeds 0 to 9,999 were run again at 58cd983, 500 to a machine. The 9,000 on eighteen machines passed. Two slow machines,
with seeds 1,000 to 1,499 and 9,000 to 9,499, ran out of time and had reported no failure.
