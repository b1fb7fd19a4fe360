# Dating a JUNGFRAU's frames by PING

## The problem

A JUNGFRAU's timestamps count from the start of the acquisition. So they show a delay that grows, but not one that is there from the first frame ([N704](bugs/N704-backlog-from-the-first-image.md)).
The gateway took a frame for prompt if it followed 0.3 s of silence. But a stalled network and a paused slsReceiver are silent too.

## The options

| Option | Outcome |
|---|---|
| Note the time in the port's process, and not in the coordinator | Needed, but it only rules out the gateway's own delays |
| The kernel's receive timestamps | They also see through a pause of the port. They say nothing of the network or the sender, and TCP gives merged segments the later time. Not built |
| **Ask the publisher** | Chosen. libzmq answers PING with PONG in the stream itself, and writes whatever it has queued right behind that |

Each port sends a PING every 20 ms. If two PONGs in a row have nothing behind them, the publisher's queue was empty when the second PING was sent.
Each part then carries that time as the earliest at which it can have been published. A frame's exposure began at most `stream_delay_s` before that.

One PONG is not enough, since a TCP segment can end just behind it. An empty socket between two messages is no evidence at all: a sender that is short of CPU leaves such gaps in a backlog.

## What it gains

- A stream that is held up from its first frame counts under no later setting, even if it never catches up.
- While half of the ports get no answer, the counter says that it does not know the count.
- A gateway that was held up at the start of an acquisition is fresh again once it has caught up. Before, the doubt lasted until the next acquisition.

It needs libzmq 4.2 in the publisher. With one that never answers, results would be stale. pyzmq has no call for it, which is one reason why the port speaks the protocol itself.
