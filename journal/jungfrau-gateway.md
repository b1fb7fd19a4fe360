# Joining a JUNGFRAU's modules

## The problem

The brief's kind of detector had no way in. slsReceiver publishes one ZeroMQ stream for each UDP port. It has no start message, no dates and no
back pressure, and it does not say which packets were lost. A 4M at 2 kHz is 16,000 messages and 16.8 GB a second.
The formats were read from the source of slsDetectorPackage 9.2.0. Neither it nor a detector was run.

## What was chosen

**One more source for the DECTRIS gateway.** `adapters/sls` turns the streams into that gateway's `Start`, `Image` and `End`, so the counter, the runs, the dating
and the lanes are the same code. An image gained three fields: warnings, a bound on its time in queues, and a check against the lane's calibration.
A new subscriber has no backlog, so a restarted gateway can date frames without waiting for a pause.

**One process, with a thread for each port.** Every subscriber gets every frame, so worker processes would each receive 16.8 GB/s, and a standby would save
all frames a second time. Each thread copies its part into the frame without the GIL. That has since been replaced by [a process for each port and a shared ring](jungfrau-ring.md).

**Joining knows nothing of acquisitions.** A first design, dropped on paper, matched each port's acquisitions to the others'. One repeated end, or one restarted
receiver, would have parted a port from the rest. Parts are now joined by frame number and by how often the numbers have fallen. Acquisitions are found afterwards.
Those rules have since been replaced: see [joining by numbers and ids](jungfrau-joining.md).

**A frame with at least half of its pixels is kept, but only whole frames enter verdicts.** At first all counted, with a warning, so the gateway's own overload could
make a move look worse. Dropping them would let one dead module cost the shift's data. Now the reducer gives such a row another reduction version, which the ledger
already leaves out, live and in a replay. Packets that the mask hides are not needed, so masking a dead module brings verdicts back, in a new epoch.
A frame with less than half is listed as missing. The half is a judgement, not a measurement.

**Other storage cells are refused.** Sixteen cells need sixteen sets of constants in the reducer, its one-byte codes and the stored setups. Shifting each cell's words
to one cell's pedestal at the gateway is cheap, but it rounds by up to 0.4 photons in G2, and the epoch would not keep what gave its frames their meaning.

**Duplicated packets are assumed away.** The header is that of a whole frame. Only comparing each packet with thousands of earlier frames could show the stale rows.

## What failed

- A port that had been silent took its count of falls from the others. With acquisitions that all began at 1, and a module 0.8 s late, a test joined shots 30 and 80.
  Now ports are brought level only after all have been silent for 10 s.
- Offset numbers were sought only in equal first timestamps. Tests with a clock for each module, a gateway that missed the start, and a missed trigger all failed.
  Now a port with another first number must prove itself by its timestamp, and every port's clock must keep its distance from the others'.
- Frames were checked against the lane's latest calibration, or the cluster file's while it had none. After a steered change, that refused right frames and took wrong
  ones. Now they wait for the calibration of their capture.
- That check was made only when the gateway took a frame. If news of a steered calibration came while the frame waited, the new one reduced it: in virtual time, frames
  of 2 photons a pixel were stored with 7 (another cell) or 4 (another mode). Now the modules' settings go with each block, and the lane or edge node checks them
  against the reducer that it uses. So a node that cannot build a frame's reducer rejects the frame if its own files do not fit either. Refusing the command was dropped
  on paper: the agent does not know the detector's settings, and an acquisition can begin while a command is under way.
- A full joiner left its sockets unread, to use slsReceiver's queues as a buffer. Those drop other frames for each port.
- A port was given up 0.4 s after a frame's first part. On a busy machine the ports drift further apart than that by themselves.

The last two showed in an overload: `python -m benchmarks.edge.jungfrau_gateway --rate 300 --edges 2`, on four cores of an AMD EPYC that also ran the mock, the
cluster and unrelated work. Each row is one run, under a load that varied, so only the last step is clear.

| Version | Saved, of 4,500 | Of those, whole |
|---|---|---|
| Sockets left unread | 2,593 | 46% |
| Whole frames dropped at the gateway | 3,172 and 3,401 | 52% and 67% |
| And a port that keeps sending is awaited for 2 s | 2,752 | 82% |

So a machine that cannot even receive the streams still masks ports, with a warning.

## Speed

On those four cores, 200 frames/s were held for 25 s, with all 5,000 frames whole and every stored pixel exact. The gateway took 5.1 to 5.7 ms of CPU a frame, and the mock 3.1 to 3.6.
Of the gateway's time, 39% was the kernel, 25% reduction, 17% libc (mostly the copy into the frame) and 15% the interpreter.
That is 11 cores at 2,000 frames/s, **which was not measured**. The interpreter is the likely limit: its 0.8 ms a frame, with batches of a frame or two, must fall below 0.5 with batches of 16.

## DIALS

`--rate 20 --seconds 2 --hits 0.8 --keep FOLDER`, then `beamloop export --format nxmx` and its `dials.sh`: DIALS 3.26 indexed and integrated all 29 hits, which were
17 different crystals, with 8,084 reflections. The script then failed in `dials.cosym`, as it does with pandas 3. With pandas 2.3.3, it ran unchanged
on another 30 hits to `merged_all.mtz`: 2,121 unique reflections. The crystals repeat, so its statistics mean nothing.
