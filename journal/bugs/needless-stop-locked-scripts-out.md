# A needless stop locked plain HTTP scripts out

After a stop that found nothing moving, every move without `decisions` was rejected until the epoch ended. Only a move ends an epoch, so a script
that was written from 0.4.0's manual, and was the only one to steer, could never move again.

The agent cannot tell such a move from one that lay in a paused API process. Options:

| Option | Why not |
|---|---|
| The stop expires after some seconds | A longer pause beats it |
| Only the first move is rejected | A script that timed out and sent another has two in the paused process |
| The API process dates moves itself | It cannot see the time that a request spent in the network |

Chosen: a sender's moves pass from 5 s after its first rejection. An API process gives a command up after 3 s, so all that it held have arrived by then.
A sender is a machine and an API process, so a rejection through one process frees no move that lies in another.

It still costs such a script one rejection. Two moves of one machine that are held up for times that differ by over 5 s are not both turned away.

## Undone

That last sentence means that a motor can move after Stop, and a right answer outranks convenience. So the timer and its table of senders were taken out again.
The rejection names the `decisions` to send, and the changelog has the upgrade step.
