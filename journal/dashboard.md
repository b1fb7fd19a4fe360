# The dashboard

## The problem

It must work in a control room with no internet and no Node, be read from across the room, and never look alive when it
is not. Fifty of them may be open for a twelve-hour shift.

## Decisions

**Plain ES modules, and plotly.js from the `plotly` wheel.** It is one file of 4.7 MB in a maintained package with few
dependencies, and has heat maps and error bars. We considered Bokeh, which brings more dependencies, and pictures
drawn on the server, which would put drawing on the process that serves the stream. Neither was built.

**The answer does not depend on the charts.** The verdict, metrics, coverage counts and stale banner are plain DOM, fed by the
stream and redrawn five times a second. Charts poll once a second, and only while they are near the window, so a wall display
never asks the ledger for plots. With 1,400 epochs on the first screen, Chromium reported no task over 50 ms in 6 s.

**The words come from the server.** The headline is made once, by the code that makes the verdict. The terminal had its own
wording at first; within minutes there were two tables of phrases, and we deleted that one.

**The latest hit is assembled backwards.** For each pixel of the image we work out once which block of the frame it shows.
Scattering the frame's pixels forwards would leave holes on turned panels and cost a pass with an index for each. Blocks are
reduced by their maximum, because a mean would erase a two-pixel spot on a large detector.

## What the screenshots showed

- Verdicts flickered between `better` and `undecided`, up to fifteen times in one epoch. Every single answer was defensible
  and the display was useless. Verdicts now stand until their evidence has clearly gone.
- Greying the whole page when stale also greyed the list of nodes, the one part that says why. It now stays bright unless the
  page is disconnected.
- An epoch's last window can hold a few frames, and was drawn as a wild point. Windows under a quarter of a second get no dot.
- "Best: epoch 10" was the highest yield, at 3.7 Å when the others reached 2.5 Å. The line now says "best yield", with the
  resolution beside it.
- "Go back to the best setting" was offered when the knobs were already there, under another epoch's number.

"Go back" and "Use" only fill in the form. One stray click should not move a detector.

## The form moves real hardware

Eight faults were reported from a real browser. They had four roots.

**A number field is no parser.** `type="number"` drops the characters that it dislikes as they are typed, so `1,5` was
15 before any script saw it. The fields are now text, read by one strict pattern. Reading a comma as a decimal point was
considered and left out: `1,500` has two meanings, a thousand times apart. Unicode normalisation was left out too, since it
turns `1²` into 12. Only the minus signs are mapped.

**The epoch of a command stands for what the person knew.** Keeping the epoch at which typing began rejected the person's own
next move; taking the newest would override a colleague. The form now moves on to the epoch on show only if that follows from
its own command, or has the setting that was already on show. Counting two epochs on from one's own command, as the Python
client does, fails after a Stop, which adds a third; so results carry their `cause`.

**Versions only order the results of one experiment.** On a new identity the page loads itself again, which also clears the
form. The first version of this also checked the identity in the list of epochs. The test's older epochs had none, as those
stored by 0.2 have none, and the page reloaded without end. Only the stream is checked now. Epoch 0 exists in every cluster, so a
command sent just before the page notices could still be accepted: a command now names its experiment.

**One round trip bounds a stream's clock.** The first event may have been sent at any time since the request, and later
events only add differences, so a request that waited 4 s made all ages 4 s too high. Taking the time of arrival would
understate ages. A separate request for the server's clock might reach another process. So a stream that took over 0.25 s to
open is opened again, after a wait that doubles up to 30 s, so that a slow network or a busy server is not flooded.

## Clock times

They are written into the epoch map by the agent. A ledger's own clock would give other times after each restart, and the
frames' time stamps come from the detector, whose clock may be unset. One time for each epoch is not enough: a detector is armed
before its trigger, and may pause within a run. So the agent adds a pair of frame and time whenever the counter is more than
2 s off what the last pair foretells, 16 at most in an epoch.

The timeline's bands and labels come from the list of epochs that the page holds anyway. Its dots come from at most about 400
pages of windows, whatever the span. Labels first carried ▲ and ▼, but slanted triangles could not be told apart in a screenshot,
so they carry the word.

## The parts of the page, and its replies

Moved from the manual, as it stood before release 0.5.0.

The line in italics under the headline is the quick statement: the yield has changed, but that may not last. Then come how sure the
verdict is and on how many frames, indexed frames a second now and over the stay, and whether waiting can help. A line such as "⚡ yield halved at 14:02:10, and nothing was moved" is news
of the jet, and no verdict on your move.

**Is it fresh?** The top right corner gives the age. Beyond 1 s, or without a connection, a striped red banner says STALE or
DISCONNECTED and the results turn grey. They are then true of the past, but say nothing of now. A single part, such as the
table of epochs, turns grey when it has not been refreshed for 3 s. YIELD STALE means that
frames are counted but no hit is being indexed, so only the hit rate is fresh. CENTRE SILENT means that the link or the compute
centre is down. Yield is then still live, from a sample that is indexed at the hutch. The line under the metrics
says where the verdict's hits were indexed, and (h) marks the hutch's figures in the table of epochs.

| Part | Shows |
|---|---|
| Hit rate and yield | Any part of the shift, by the clock: drag across it, or use its buttons. Each change is named by knob, value and verdict; where there are too many, point at one. Dots are single seconds, or samples of 16 s in a span over 15 minutes. Bands are each epoch's interval, and grey is time without a steady setting |
| Epochs | Every setting so far, with when it began. The arrow keys lead from row to row. ★ marks the best for the current sample: the highest yield that is certain, among the settings that no other beats. **Use** puts that setting in the steering form |
| Compare | A verdict between any two epochs. Its factor rests on the seconds nearest to the moves, so it need not be the ratio of the two epochs' values |
| Yield against each knob | Filled points are comparable: the other knobs were as they are now |
| Live view | Why nothing hits, in words; the newest frame, a mean image, the solvent ring, and what other thresholds would find |
| Diffraction | For any epoch: the latest hit with its peaks (○) and predicted spots (□), the virtual powder pattern, peakogram, radial profile and unit cell |
| Nodes | Which answer, their alarms, the link, the archive's backlog, and when the edge disks will be full |

Under the coverage is the beam time still needed for 100,000 indexed frames, whatever their completeness. For another target, add `?target=20000` to
the page's address. The page needs no internet. Clock times are in the time zone of the machine that shows them.
If another experiment begins at the same address, the page loads itself again.

### Steering

Type new values, or steps such as `+=2` and `-=2`, and press **Move**. Write decimals with a point. If any field cannot be
read, nothing is sent. You may type the next value while your own move is under way. **Go back to the best setting** fills in
every motor, or else the knobs that a person sets; nothing moves until you press Move. Beside each field is where that knob is, also while it moves. **Stop**, at the
top right, halts the motors, and withdraws what you have sent that has no answer yet. It works however many tabs are open.
 Give your name above the form, so that colleagues can see who moved.

| Reply | Meaning |
|---|---|
| Accepted | It is carried out at most once. The same line then says whether it has settled or failed, or that Stop came too late |
| Rejected | Nothing moved. The reason follows: a limit, a move still under way, or somebody else's change since you began to type, with who moved what. After such a change Move rests for 2 s: look, and press it again if you still want it |
| No answer yet | It may have moved. The page keeps asking, and it cannot move twice. Stop, a reload or 30 s without an answer withdraws it if it has not been accepted, and the page says which it was |
