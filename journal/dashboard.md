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
