# A newcomer reads the manual

The manual of 0.7.0 had just been cut from about 57,000 words to about 34,000. Its writers knew the system, so they could
not tell what a stranger would miss, or which facts the cut had lost. I am a language model, and had seen neither the code
nor the manual. I read only the README, `docs/` and `--help`, and played a beamline engineer. No person has done this test.

I had four cores of a machine whose load average was 76 to 143 on 32 cores. In one sample, the ledger waited for a core for
60 to 95% of the time. Most results were therefore stale, and no time below says anything about beamloop's speed.

## What I tried

My detector is a NumPy program of my own, with lysozyme stills of 512 x 512 pixels at 100 Hz. Its hit rate depends on two
motors, `jet_x_um` and `jet_y_um`.

| Step | Outcome |
|---|---|
| Install a wheel with four extras, and a git URL with one | Both work, and take about 950 MB each. A missing extra is named, with the command that installs it |
| `init` and `up` | The first start took about 4.3 minutes, nearly all of it compiling. The second took under 20 s |
| `gateway --source` | It worked at the first attempt, and saved 104,100 of 104,100 frames, through a paused and then killed edge node. `audit` agreed on all 63 epochs |
| The manual's sender, with a second motor | It worked at the first attempt |
| A move that raises the hit rate 3.1-fold | "Better", x3.21, with either kind of detector |
| A move that lowers it to 0.15 | "Worse", x0.21 (0.02 to 0.53) |
| A move that raises it by 13% | "Too early to tell" after 15 s |
| Kill the ledger, and the sender | `status` named each, and said what to do |
| Replay three PILATUS stills of thaumatin, without a geometry | Two were indexed and one was a blank, as DIALS finds |
| Export a running cluster, a stopped one and the replay | All three succeeded. I did not run CrystFEL or DIALS on the files |
| `commission`, four times | **I never got a measured knob.** One attempt ended at once because the ledger did not answer. Two ended because an epoch closed early, in one case because my starved sender left the motors silent. The fourth finished, and said that 22 hits a second were too few or too unsteady |

## What misled me, and what changed

| What I met | Change |
|---|---|
| While the edge nodes compiled, `up` said every 10 s that they were "not ready: one disk". I believed that one disk was refused | `up` says that a first start compiles. It gives a node's alarms once, and not as the cause |
| Meanwhile `status` said "Close the shutter", and my generator ran into the gateway's buffer. Its first 8,225 frames went to a transition | The checklist compiles first. The pages say that a gateway starts its generator at once |
| My `jet_x_um` split the frames into three data sets. Only the page on completeness mentioned `alignment` | The page on knobs says so |
| That page gave `counter` and `motors` one port, which `gateway --source` refuses | It gives two |
| "9 of 11 nodes are well", beside "Does anybody need to act? No" | `status` names the others |
| The troubleshooting page had no entry for a node that died or hangs | It has two |
| The manual said to wait for "It is safe to restart one machine", which one machine never prints | It says so |
| The tutorial listed the verdict "Undecided". The screen says "Too early to tell" or "Cannot tell" | It lists those |
| `commission` blamed the detector's series or a colleague, when the motors had answered late | The message names that cause too |
| I stamped `time_s` on delivery, and got a warning of 143 frames a second after a stall | That was my mistake, and the page now warns of it |
| I had to guess whether `move` gets all knobs or only those that move, and what a `stamp` is | The sender's page says both |
| Nobody had explained "readback", "SIMPLON", "the link", "slot" or "put off". Help texts said "Sockets, each a lane" and "raw detector words" | Each is explained or reworded |

I guessed wrongly once. The ledger fell silent for 83 s when I first ran `beamloop enough`, and I suspected that it was
compiling. The cache files' times showed only one kernel of 0.55 s. The scheduler's statistics showed that it lacked a core.

These I left as they are:

- The warning about one disk is printed three times in `status`.
- When my overloaded sender lost one frame in 13, the warning said that a second client was "probably" attached to the
  detector's stream. There was no such stream.
- A fresh install got FastAPI 0.173, which logs that `docs_url` and `redoc_url` are deprecated. The API works.

## Where would a change go?

I answered from the manual, and then read the code.

| Change | My answer | The code |
|---|---|---|
| A threshold `max_peaks` | `config/`, `science/reducer.py`, `control/reduction.py` and `edge/settings/`, with a new stored format | Half right. `lone_pixels` is in 17 source files. I missed `model/setups.py`, the near misses, the live view and the replay |
| A condition for too high a hit rate | `api/conditions/` | Right, but the folder has nine modules. The words go in `catalogue.py`, and the rule in `causes.py` |
| A reader for a file format | Somewhere in `adapters/` | The manual never named `adapters/files/`, `FrameFile` or `open_frames` |

The architecture page now has a row for each.

## Facts that the cut had lost

I read the old pages beside the new ones, except those on performance and the drill file, the glossary and the README. The
promises, the known issues and the byte layouts had survived, and most tables of options had moved into the generated
reference. I put these back:

- **Upgrades:** what an experiment of 0.6 lacks until its format is raised, and which older processes may stay. Also what a
  missing `archive.secret` allows.
- **Stored files:** `IDENTITY.spare-stamp`, `IDENTITY.founded`, `commissioned.json`, `data.uses` and `.deleted-IDENTITY`.
- **Ports:** those of `experiment serve`, and the one that takes frames.
- **Limits:** 512 characters for a series' id, 10 runs a second without an agent, 512 MiB for a DECTRIS message, 10 minutes
  for an indexer to start, six turns for a trial, the memory for bursts, the size of logs, and a few smaller ones.

I checked the file names and the constants in the code. The other sentences I took from the old manual without a test.
I left out descriptions of inner workings, such as how often the advice is checked, and the credit rules of the lane's protocol.
