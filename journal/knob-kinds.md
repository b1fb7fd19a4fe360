# A knob's kind decides whether its verdicts wait

**The problem.** Of the 4.7 s to a default verdict on a twofold change, 4.5 were a wait for an upset of the jet. Every knob had it,
the detector's distance included, unless its site had thought of writing `upset_s = 0`.

**Options.**

| Option | Outcome |
|---|---|
| Trust a knob after 20 calm moves | Up to 13% false verdicts in a prototype, and 91 of 100 first upsets called. Not built |
| Have `init` write `upset_s = 0` | It helps no existing cluster file, and says what to do without saying why |
| A `kind`, with a default by name | Chosen. A declared `upset_s` still holds, and the default is applied once, where the file is read |

**Which names.** A wrong "cannot touch the jet" gives false verdicts, and a wrong "may" only costs seconds. So the patterns match whole
names, and are narrow. The first idea was to go by the words "distance" and "delay", as `lag_s` goes by words. But `nozzle_distance_mm`
moves the jet, and the delay of a mixing injector is set by moving its nozzle. So a delay counts as timing only if it names the pump or
the laser, or is in fs, ps or ns. That a detector stage never shakes the nozzle is an assumption, and the manual says how to overrule it.

## Arming does not outdate a move

A program that arms the detector for each step opens an epoch by that. The client already asked for the newest epoch that held no
news, but the arming could land between that question and the command, which was then rejected.

The agent now accepts a move with `across_series` if its epoch is steady, every later one was begun by the detector, and all have the
same setting. If the arming has begun a transition, the move waits up to 0.8 s for its end. Of two such moves still only one wins.

It is a field and not the rule for all commands, because a program of release 0.6 takes the epoch after the one that it named for
its move's. After an arming that epoch has the old setting, so the program would have read a wrong answer without any error. The Python
client, the command line and the dashboard send the field, and read the epoch that was really ended from the reply.
