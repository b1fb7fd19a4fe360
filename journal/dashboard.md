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
