# A stream as a frame counter

## The problem

The epoch map needs the detector's own count, with a declared lag. Stream V2 has no counter: there is only the highest
`image_id` that has arrived. If the stream stalls while a motor moves, the count stands still, the new epoch starts at it,
and frames of the old setting then arrive inside the new epoch.

| Option | Outcome |
|---|---|
| Give no reading while the stream is silent | Safe, but silence is also a detector that waits for a trigger. A scan that moves, waits to settle and then triggers would never get past its first step |
| Compare `series_date` with our clock | Needs two machines' wall clocks to agree |
| Always answer, and mark late images afterwards | Chosen. Arrival less timestamp, less the smallest such offset, is an image's delay on one clock. The reading that first counts a late image also marks it, and the agent puts it in a transition |

A backlog that was there before the gateway looks punctual by that measure. It gives itself away by arriving faster than
it was taken, and the first images after a restart are taken to be late. A test stalls the stream for 2 s across a move,
and checks that no earlier frame lands under the new setting.

A series' first image was meant to count as punctual. By a slip, the allowance for clock drift ran from the machine's boot, so after four
minutes of uptime it counted as late. Trusting it would save one `counter_lag_s` a series for verdicts, but a series that was held back across
a move could then begin under the wrong setting. So it is now always late, on purpose.

What remains: a delay that stays the same throughout a series cannot be seen, and must be within `counter_lag_s`.

## When a series is over

Telling the agent of a new series makes the count of the one before it final. The first rule waited for 30 ms without an
image of the old series. Then the test on real sockets, which sends five series at once, once never reached its counts on
a loaded machine. The logs were lost. In virtual time, a receiver that lags behind the others got two series listed in
the wrong order, and it could as well have had a series' last images saved and never counted. No timer is long enough for
that. So a new series now waits until every receiver has reached it or has found its socket empty, and series that wait
together are put in the order of the detector's own numbers.

An empty socket is still no proof, since TCP may be sending an image again. Such images were saved, but lay in no epoch. Worse, if the
agent had skipped their series as empty, it gave that series the next run, and the rest of the one in progress went to a transition. A run of their own for
the stragglers would have split the current series in two. Instead, a series that is short of its `number_of_images` ends with an empty
transition, which the ledger already stretches over frames beyond a run's end.

## A standby for the counter

The first gateway was a single point of failure: without it there was no count, and the other gateways stopped reading too.

| Option | Why not, or why |
|---|---|
| A lease in the control store | Frames need the book to learn their run, so the store would be on the path that saves frames |
| Every gateway keeps its own book of all sightings | Series ids must be random, because detectors reuse theirs. Two books could disagree on which arming an image belongs to |
| Move the book into the agent | Saving would stop at every change of agent |
| **One book, copied 50 times a second; the agent's reads decide whose it is** | Only the book that the agent reads gets runs, so a second leader can do no harm. Chosen |

We began with terms. But a gateway that restarts behind a partition picks a term without knowing the others', and on healing the
higher term could belong to the book that the agent never saw. "Read by the agent most recently" needs no memory. A leader that
wakes from a pause refuses the agent until it has asked the others, or a request that lay in its socket would make it the winner.

A receiver tells a new book again whatever has no run yet, and repeats its highest count in every report. The new book takes all
that it inherits to be late, so a takeover costs one short transition.

A sweep of 50 seeds, with a kill, wipe, pause or cut every few seconds while a knob was turned, found frames under a wrong setting once.
The fault was older than the standby. The last images of a series arrived after the next series had been listed, and the ledger
stretched the run's last epoch over them. That is meant for a transition, but here it was a steady epoch opened after a move.
It now stretches only a transition. Thinking it through found a second: at a slow frame rate an image can lie with a paused
gateway while the next one arrives on time, and so look punctual. A gap in the numbers now counts as late while any receiver is silent.

On real processes at 200 Hz, five kills in a row kept one run, cost transitions of 0.5 to 0.7 s each, and lost 9 of 6,800 frames, which
were listed. Five orderly stops lost more: 48. A stopping gateway's sockets went on taking their share while it saved its buffer. It now
hangs up first, and lost 2 and 0 in two runs. ZeroMQ completes a hang-up only while the socket is still polled, which a test found by hanging.

Hanging up first was right only for a gateway that keeps up. ZeroMQ drops what the sender had queued for a socket that leaves, and a
backlogged gateway lost 984 of 1,000 messages in a mock. A PULL socket cannot ask the sender to stop and still receive the rest, so the
gateway now reads on until it has caught up. A live stream never leaves its socket empty for long, so "caught up" is judged from the images'
timestamps. The first version trusted what it had seen before the signal. It passed in virtual time, and on real sockets saved 15 of 900
images: the process had been paused, and its last look had found the socket empty. It now needs a quarter of a second of punctual
images or silence after the signal, and saves 900 of 900. `beamloop up` also used to stop the edge nodes at the same moment as the gateway.

## Full means stop reading

A lane normally drops its oldest frames, because a detector cannot wait. This one has a buffer of its own and cannot
resend, so the gateway never ages frames out, and stops reading when full. With saving impossible for 8 s, 1,200 of 1,200
frames were saved in the end.

## Expanding chunks

DECTRIS's decoder has no wheel, so it would need a compiler at the beamline. A chunk holds thousands of small LZ4 blocks;
with their lengths byte-swapped they are one LZ4 frame, which the `lz4` package takes in few calls. The bits are then
transposed in numba. For a 2048 x 2048 frame of 0.5 photons a pixel:

| | 16 bit | 32 bit |
|---|---|---|
| The whole frame in one call | 6.2 ms | 21 ms |
| The same, with the allocator told to keep its memory | 1.2 ms | 2.6 ms |
| In pieces of 512 KiB (kept) | 1.4 ms | 2.8 ms |

So the cost was page faults on a second frame-sized buffer, and not the decoding.

That still took sixteen calls a frame, each of which had to get the GIL back, and a copy of the chunk. Calling liblz4 from a kernel would
have meant taking symbols from the package's extension, which is no public interface. So the decoder of a block is now forty lines of numba,
checked against the library on 2,000 whole and damaged blocks. A block of 8 KiB is decoded, unshuffled and checked for overloads
while it lies in the first cache. Parts of a 16-bit frame, in ms, the best of 30 on a busy Zen 5:

| Part | Tried | AVX-512 | AVX2 code |
|---|---|---|---|
| LZ4 | Copies of 32 bytes; a match that overlaps doubles in each round | 0.61 | 0.53 |
| | And a fill for matches at a distance of 1 or 2 (kept) | 0.48 to 0.51 | 0.47 to 0.58 |
| Unshuffle | Both bytes of the element together, 16 bytes of each plane | 0.53 | 0.58 |
| | A byte at a time, passing over empty planes, 64 bytes of each | 0.15 | 0.57 |
| | The same with 32 bytes (kept) | 0.22 | 0.33 |

We had expected the empty planes to be runs at a distance of 1. The library writes them at a distance of 2. What is left of LZ4 is about
40 short sequences in each block. Prefetching the place of the next block while unshuffling saved 20% when the machine was
busiest and nothing when it was calm; prefetching a whole block before decoding it was slower. A whole frame takes 1.0 to 1.8 ms, against 2.3 to 3.9
for 0.2.2 sharing the same core at the same time (three runs, medians), and 1.3 to 2.0 against 3.5 to 5.4 as AVX2 code. Plain `lz4` chunks
of 8-bit noise have far more sequences, and take 3 to 5 ms.

## Throughput

`python -m benchmarks.edge.dectris_gateway`, with such frames (1.1 MB each) and four edge nodes: 634, 609 and 720 frames a second,
0.7 to 0.8 GB/s, with the gateway at 1.1 cores. On a heavily loaded machine it was 390 to 450. Its main thread was the limit,
mostly in the CBOR decoder's copy of each chunk. We first judged that cutting the chunk out by hand would save little (0.57 ms against
0.70), but that left ZeroMQ's own copy in. Without either, on a quiet machine with slower cores and six edge nodes, timed alternately:
334, 372 and 365 frames a second before, and 528, 586 and 568 after.

Keeping freed memory and giving each socket its own ZeroMQ thread then gained nothing that we could measure: 519, 494 and 514, against
344, 383 and 330 for the first version, in shorter runs. The process still shows one full core there, and we never found where it goes:
on two cores, where the edge nodes were the limit, a frame cost it only about 0.7 ms.

## All cores from one command

Lanes now reduce, so the gateway does nearly all the work. A profile at 2,000 frames a second on a busy machine put 62% of its time in kernels,
17% in the operating system and 14% in the interpreter. That last part was 1 ms a frame there, so one process could not reach 4,000.

| Option | Why not, or why |
|---|---|
| One process with a thread for each core | The GIL, as above. Kept for fewer than four cores |
| One process receives, and hands chunks to others in shared memory | A copy of each chunk, and one interpreter still sees every message. Not built |
| Start further gateways as children | Each would judge for itself when to hang up. With a backlog, the last would get the whole stream, never catch up, and lose its queue. Their alarms would not show either. Not built |
| **Workers with sockets of their own, which report to the gateway and stop when it says** | Chosen. The counter's process sees no pixels, so load does not delay the agent's reading |

A worker's question about stopping is answered after 20 ms, or at once when there is news, so all hang up together. On real processes at 200 Hz,
a killed worker cost one frame, a damaged chunk one, Ctrl-C three, and a killed gateway 36; the run stayed the same.

Waiting 6 ms for a batch to gather should have saved reports and acknowledgements. It gained nothing that we could measure (0.83 and 1.03 ms a frame of
512 x 512, against 0.85 and 0.92), probably because batches form by themselves once the CPU is short. It was removed.

Blocks now hold up to four large frames, and that showed an old fault: only a failure of the reducer made the gateway retry a block's frames singly.
A damaged chunk took its neighbours with it.

## Batches and bit planes

The ceiling of one Zen 5 core is about 1.3 ms a frame of 2048 x 2048: 0.3 to receive 1.4 MB, 0.4 for 35,000 LZ4 sequences, 0.2 to unshuffle and 0.4 to reduce.
But an expanded frame is written, fetched for that write, and read again: about 26 MB of traffic with the sieve's tables, against a share of the last cache of 1 to 4 MB.
On a Zen 3 of 32 cores, 16-bit and 32-bit frames both stopped at an estimated 100 to 130 GB/s.

A profile first showed something else. At 500 frames a second the interpreter took twice as long as the kernels, because nearly every batch held one image, and a
batch costs about 3 ms in the worker, the counter, the edge nodes and the ledger. So a socket is now read at most every 12 ms unless it yields eight messages, and
a block holds eight large frames. The earlier trial of this had run short of CPU, where batches form anyway. On four cores, the edge nodes' share fell from 1.1 to 1.7 ms a frame to 0.6, though with two nodes in place of four.

| Way to keep the frame out of memory | Why not, or why |
|---|---|
| Sieve each block as it is decoded | The sieve needs the whole frame's background first. Not built |
| Expand to 8 bits | Still 4 MB, and one count over 253 needs a second form. Not built |
| Keep the planes that are not zero | The flags in a real detector's gaps fill every plane of every block. Not built |
| **Keep the planes up to the one that all higher ones repeat, and unshuffle a row at a time** | Chosen. Real frames keep 4 to 7 planes, whether they have 16 or 32 bits. Records are the same, byte for byte |

`python -m benchmarks.edge.dectris_frames` on Zen 3, in frames a second, with only that switched:

| | Expanded whole | Planes |
|---|---|---|
| 32 processes, 16 bits | 4,588, 4,767, 4,673 | 6,434, 6,806, 6,849, 6,929, 6,543 |
| 32 processes, 32 bits | 1,971 | 5,285 |
| One process, 16 bits | 397 | 364 |

So it pays only where memory is the limit. On four cores of a busy Zen 5 it gained nothing, and one real thaumatin frame, reduced again and again, took 6 to 26% longer.
Through the whole pipeline at 4,000 offered, whole frames gave 2,324 and planes 2,406 and 3,156, in single runs with unequal steal. The code before batches and planes gave 2,178 on another such machine.
With batches alone and 8,000 offered, a run whose host withheld 742 core-seconds fell behind and dropped images, as it should.

| Smaller change, on a busy Zen 5 | By itself |
|---|---|
| LZ4 copies of 64 bytes | 0.60 to 0.53 ms |
| Shuffles that stay within half a register, and flags set on bytes | 0.34 to 0.31 ms as AVX2 code, and 0.47 to 0.39 for 32 bits |
| Rows with the same mask share the sieve's codes | Nothing on one core. It saves reading 4 MB a frame, which was not timed by itself on a full machine |
| A frame with many candidates is unshuffled once, whole | A rich real hit took 10% longer than expanded, in place of 26% |
| Prefetching the chunk, its planes' place, or the sample's planes | Nothing. Removed |

In the pipeline the gateway takes 6.2 ms a frame on Zen 3, against 4.3 for these kernels, and the mock detector and the cluster take 1.6 more. At 3,200 to 3,500 frames a second,
5 to 7 cores stayed idle, and we did not find why. Images of 32 bits could be narrowed to save a fifth, but detectors send those only at low rates.

## Two faults found by reading

After a message over its size limit, libzmq 4.3.5 hangs up and never dials again, so that socket was silent for good. The
gateway now watches its sockets' events, and redials after a disconnection that no retry follows.

Sorting a backlog by series number put the series after a detector's reboot before the old ones. A test had been changed
to rising numbers, which hid it. A number that falls within one socket now marks a reboot, and the test has its old order.

## Failures and odd streams, case by case

Moved from the manual, as it stood before release 0.5.0.

| Option | Default | Meaning |
|---|---|---|
| `--receivers N` | one for each edge node, or for each 500 Hz of `rate_hz` up to 16, if that is more | Sockets. The detector deals its images out among them, and each is a lane with a reducer of its own |
| `--cores N` | all that it may run on | The cores that the receivers share for expanding and reducing. Each has one thread at least |

All gateways take images. One serves the counter. The others report to it, and learn each series' run and saturation
from it, so it does not matter who receives `start`. They keep a copy of what it knows, and one with an address takes over.

Each arming becomes one run, whichever gateways see it, and `image_id` is the frame number. It is counted from image 0, so
images from before the gateway joined are listed as missing. `saturation_value` comes from `start`.
Everything else comes from the geometry file, the photon energy included: to change that, steer a geometry or a knob `photon_ev`. Pixels over `saturation_value`, or at the type's two highest values, are masked.

The gateway expands and reduces each image itself, and sends only its record to the edge nodes. So its machine needs the cores
(figures). With four or more, the receivers run in worker processes, which the gateway starts and stops.
Above about 80 images a second for each receiver, an image waits up to 12 ms for others to be saved with.
For the first seconds, until a receiver has the edge nodes' reducer, it sends them the chunks as they came.

| Failure | Result |
|---|---|
| An edge node fails | Nothing is lost: the gateway sends its images to another |
| No two edge nodes can save, or a series has no run | The gateway fills its buffer with any number of series, then stops reading, and the detector's own buffer fills. Images are lost only if that overflows. Results are stale |
| Images come faster than they can be saved, or the edge's disks have room only for rows | The buffer fills, while results stay fresh. Then images wait in the detector, and results are stale. Once the gateway has fallen 10 s further behind, it reads on and drops the pixels of counted frames, or else whole images, with an alarm, and results are fresh again. It drops none in an outage, or while it stops |
| The gateway is stopped | It catches up with the stream, hangs up, and saves its buffer: see below |
| One of its workers is killed | What that one held, and what the detector had queued for it, is lost. The others carry on, and it is started again |
| The gateway or its machine dies | Its buffer is lost. Restarted with the same data folder, it carries on the same run |
| The gateway that serves the counter dies, pauses or is cut off | A standby carries on the same run within a second, or within two if only the agent is cut off. A series that is armed in the next 5 s is counted after a delay. Without a standby, results are stale and further gateways stop reading |

The detector queues messages for each socket, by ZeroMQ's default up to 1,000, and **drops that queue when the socket hangs up**.
So a gateway that is stopped first reads on until its sockets are empty or their images are punctual. Only then do all its sockets hang up,
so that the detector turns to another gateway or keeps its images. `beamloop up` stops the gateway before the nodes. On several
machines, stop those with a gateway first.

| When it is stopped | It takes | Lost |
|---|---|---|
| It is keeping up | Under a second | Images that are on their way at the instant of hanging up |
| It is behind, and catches up within 60 s | That long, and the time to save its buffer: 120 s at most | The same |
| It is still behind after 60 s | Up to 120 s | All that the detector has queued for it, and what is unsaved at the end. It logs an error |
| Nothing is saved for 10 s, or it is killed or signalled again | No longer | That queue and its whole buffer |

Images are punctual if they come within 0.1 s of the end of their exposure, or of `stream_delay_s`. Undated ones never are. To lose nothing, end the series first.

Images that a gateway still holds are not missing, however long it holds them, unless it has been silent for ten minutes. Its
images, and any that are lost later, are listed as missing only then. If it is a standby or serves the counter, a closed port ends that wait after 5 s.
Lost images stay in the captured count, and are listed as missing. The one exception is a series'
very last images.

### When the stream misbehaves

| Case | Result |
|---|---|
| `start` or `end` is early, late or missing, or `end` comes twice | Every image counts once. A series closes 1 s after its `end` and last image, or when the next one begins |
| `start` is over 0.5 s late, or missing | Until it comes, images are saved with the geometry's `max_adu` |
| The series ends before `number_of_images` | Captured is what arrived. A `series` warning says that it was cut short or has lost its last images |
| The stream falls silent | The epoch stays open and turns stale. A change of setting or a new series closes it |
| The pixel type or compression changes | No restart is needed |
| A second client takes images | They are missing from the coverage, and a `detector` warning names the cause |
| Images arrive late | See late images |
| A paused gateway wakes with news of earlier series | Their images join their runs. A series that no other gateway saw gets its run once the running one has ended, or has had no image for 10 s, and goes to a transition |
| A chunk is damaged, or the reducer fails on an image | That image is lost and listed as missing, and an alarm gives the error. The others of its block are saved. LZ4 has no checksum, so a chunk that still decodes to a whole frame is taken as it is |
| One `image_id` is over 131,072 beyond the count | The image is saved, but not counted. If a second id lies near it, the count leaps |
| A message is damaged, is Stream V1, or has the wrong frame size | The gateway logs the cause and goes on. A message over 512 MiB breaks that socket's connection, which is then made again |
| Images of one series arrive after the next series has begun | They count, since a new series waits until every receiver has reached it or has an empty socket. Those that the network held back for longer go to a transition, which ends every series that is short of its `number_of_images` |
