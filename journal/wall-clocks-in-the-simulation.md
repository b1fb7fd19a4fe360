# Wall clocks in the simulation

**Problem.** All virtual hosts had the same wall clock, so no test could find an order that rests on two machines' clocks.

**Choice.** `World.clocks_differ_s` gives each host an error of its own, which a restart keeps. Every seed sets it, to 3 s, 100 s or 10,000 s. The errors are whole seconds and come from a checksum of the name.
So they draw no random number, and do not shift the edge nodes' deliveries, which follow the ticks of the wall clock.

It is not the default of every `World`. Many tests compare a clock time with the true time, and those would each need the error of whichever agent was active.

**What it found.** Nothing in the fixed seeds. About 190 tests of stops, steering, handovers and lost stores ran once with errors of up to 100 s, and three failed. One failed without them too. In the other two a second agent
changed an open epoch that the test expects to stay equal. It probably added a date by its own clock, which was not checked. The run was ended before the tests of the API.

Reading every use of the wall clock found [N3902](bugs/N3902-a-wall-clock-let-a-move-pass-a-stop.md). These uses remain, and were not tested:

- A new agent judges the age of an unsent move by its predecessor's date. A clock that is ahead gives the move up early. One that is behind can send it late.
- A new API process judges in the same way for how long a trial has been silent.
