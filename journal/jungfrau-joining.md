# Joining a JUNGFRAU's parts by numbers and ids

## The problem

Users may set the frame numbers back before each acquisition. Different shots then have the same header, and 0.6.0 told them apart by when they arrived.
A backlog hides that. Some twenty bugs came of it, several from each other's fixes, and three stayed open: mixed shots (N701), a tail in the wrong run (N1035) and a port that stayed masked (N1846).
The rules also took more time than a gateway at 2,200 frames/s has for a whole frame.

## What the vendor's software does

This was read in the source of slsDetectorPackage 10.1.0. "Seen" means that it was also run, with slsReceiver and the virtual server of 10.0.0.

| Fact | Where | Seen |
|---|---|---|
| `fileIndex` rises only at the end of the blocking `acquire`, and only if files are written. `rx_start`, `start` and `rx_stop` leave it | `DetectorImpl::acquire`, `ClientInterface::increment_file_index` | Yes |
| Each receiver keeps its own. A restarted one has 0, and setting `rx_hostname` does not restore it | `Implementation.h` | Yes: `[3, 0]` |
| `findex` reaches the stream without files too | `Implementation::setFileIndex` | Yes |
| `addJsonHeader` is a map of strings in each receiver, and is lost with it | `Implementation::setAdditionalJsonParameter` | Yes |
| It can change during an acquisition, at another frame on each port | `DataStreamer::prepareRxZmqHeader` | No |
| A module counts from 1 after a restart | `DEFAULT_STARTING_FRAME_NUMBER` | No |
| `stop` sets all modules to the highest next number + 1, if they differ | `Detector::stopDetector` | Yes: `[7, 21]` became 22 |
| A packet of an earlier frame makes the receiver close the frame and raise its own count. It can then send empty frames, with numbers far beyond the detector's | `Listener::HandleFuturePacket` | No |

So an id cannot be taken for granted, and receivers can disagree on it. Empty frames must not count as a port's progress.

## What was chosen

A part's position is a round and a frame number. Only a fall of a port's numbers changes its round. Ports that fall with the same new id share a round. So do ports that fall
without one after the same acquisition. That acquisition is refused if it begins with the same number as the one before, and the next is joined if it runs on.
At first every fall without an id was refused, which lost the first acquisition after a power cycle ([N2270](bugs/N2270-power-cycle-lost-an-acquisition.md)).
A port in another round returns only with an acquisition whose start was visibly set: a new id, or a jump of the numbers.

A frame needs more than half of the ports, or half with a port of the latest acquisition. Two saved frames in a row are thus linked by a port, whose own order shows which shot came first.
That one rule replaces all the voting on which half has new shots.

Time still decides how long a frame waits, and whether a restarted gateway carries on its run. It never decides which parts are joined.

| Option | Why not |
|---|---|
| After a fall, refuse until the numbers pass the highest ever | It is the simplest. But after a power cycle nothing would be saved until somebody acted. Not built |
| Every new id begins a round | Users whose numbers run on would lose a module whenever a receiver restarted, or `findex` was set back. Not built |
| The whole of `addJsonHeader` as the id | A value for each module, or one that changes during an acquisition, would part the ports or split the run. Only the key `acquisition` counts. Not built |
| Always more than half of the ports | One dead module of two would lose all frames. Not built |
| Save every acquisition that falls without an id | Taking the refusal out fails no seed of the property test, since its streams show every such fall. But a user who sets the numbers back each time would meet a hidden one sooner or later. The refusal makes them stop at the second acquisition |

## What failed

The property test found each of these within seconds. Its acquisitions are short and alike, and any port can be any number of them behind.

| Wrong guess | Failing seeds | Cure |
|---|---|---|
| Rounds are in the order of the shots. They are in the order in which the gateway first saw them | 56 of 10,000 | A port's parts are used only in the order in which it sent them |
| Ids may differ whenever the numbers seem to run on. Two ports that missed the starts of different acquisitions seemed to | 4 of 30,000 | Only if one of them has shown that it lacks ids |
| A port with a new id may follow any port with the same start. A restarted module reaches old starts by counting on | At least 2 of 30,000 | Both must have a new id, or both must have jumped |
| One port's jump is enough if it passes that port's highest number | 1 of 40,000 | It must reach the number that the port would have had without its fall |

The test's own assumptions were narrowed twice, where a failing history had the headers of a sound one. It no longer restarts a module before the first acquisition, or just after the numbers were set.
And where numbers fall without ids, each stream keeps the first and last frame of each acquisition. The joiner's docstring states both.
A second model lifted each again. Of 20,000 histories, 93 then fail for the restarts and 269 for the losses. Those histories are far harsher than a beamline, since any port can be any number of acquisitions late.

## Results

No seed of 60,000 fails for any of the test's four habits of users. Taking out any of four rules makes 4 to 344 of the test's 6,000 histories fail. A fifth has a test of its own.

The older seeded test has real timing, and stalls, outages and restarts. With ids, or with numbers that run on, none of 600 fresh stories fails with one fault or with three.
With numbers that are set back without ids, none of 2,000 mixes or doubles shots with one fault, and one does with three. 0.6.0 had 4 of 2,000, on other seeds.

| CPU for a frame's headers, in µs; three alternating runs on a busy machine | 8 ports | 16 ports |
|---|---|---|
| 0.6.0 | 234, 272, 234 | 883, 642, 711 |
| Now | 83, 82, 53 | 121, 134, 138 |

That is the buffer, the joiner and the acquisitions on a steady stream, with parts of four pixels. The whole gateway was not timed.

Two real slsReceivers 10.0.0 fed the gateway and a cluster, with packets from a script so that each shot was known. Of ten acquisitions of 20 frames, only the one that fell without an id was refused.
A restarted module and a restarted receiver were masked by name, and came back once the number or the id was set. No shot was stored twice.
The virtual server's own frames were counted, and refused for their storage cell, which it leaves at 0.

## For a faster gateway

A stretch of frames is steady if every port has the same id and first number as in the frame before, and numbers that rise together. No rule but the comparison of timestamps then acts.
[The gateway with a ring](jungfrau-ring.md) uses that.
