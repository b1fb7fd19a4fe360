# Counting loss from frames

## The problem

An outage was a stretch of wall-clock time in which one API process had seen a condition, and its loss was the absent
frames of that time. So the figure depended on who was watching and on two clocks (N3180 to N3183).

## Options

| Option | Why it was, or was not, chosen |
|---|---|
| Keep times, and store when each process last looked | It mends a restart, but neither the clocks nor a loss that raises no condition |
| Show only the sum of `missing` over all epochs | It is exact, but cannot say when, and an acknowledgement would need every old epoch |
| Let the ledger publish the gaps | It needs a new stored format, and says nothing while an old ledger leads |
| **Let an outage span frames, and give every missing frame to one** | Chosen. It needs only what is published already |

`gaps.py` spreads each epoch's `missing` over its windows, oldest first, so the gaps add up to it exactly. `losses.py`
gives each gap to the outage that spans it, or makes one, and counts each outage again at every look. `past.py` joins
outages whose frames overlap. A place is an epoch and a frame, since results are kept by epoch and each epoch has one run.

"Nothing was lost" needs windows that show every frame as saved. Frames that are absent but not yet missing give
"not known yet".

## What went wrong on the way

- Joining by time as well made one outage of two, after a clock was set back. Frames that lie apart now outweigh the clocks.
- A process that started at the end of a loss recorded an outage of its own beside the gap, with "Nothing was lost".
  A gap is now joined with an outage that follows within 30 s of frames.
- A loss that was still going on showed as an earlier one. It is held back while `not_saving` or `frames_dropped` lasts.

## What remains

- Epochs that leave the control store while no API process runs are not searched for gaps. That takes 500 epochs.
- Lost pixels are known only by epoch. Outages in one epoch name the same hits, and the total is the largest of them.
- The frames of a leap of the counter are called uncounted, since most never existed.
- Alarms are still recognised by their words. No simulation yet compares the first screen with the truth.
