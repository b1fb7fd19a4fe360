# N210 to N213: Bluesky moved a knob from a wrong position, or did not stop it

**Found by.** A model that tested the connectors on real processes, and had not written the code.

| | How it showed | Cause | Fix |
|---|---|---|---|
| N210 | A move to 100 was stopped at 20, and a step of -1 then led to 99 | The position was a transition's setting, which has the targets | It is the readback, and waits for the end of a stop |
| N211 | A plan with two knobs was aborted while the API was down, and its move was made 4 s later | The stop of the idle knob waited for the other's request, so that one's stop came too late | A stop waits only for the move that it halts |
| N212 | A step of +1 from 150 led to 11 after the API had hung | The position came from the client's memory, and the move was issued against a newer epoch | It needs an answer, and the move fails if the knob's setting is no longer the one that was read |
| N213 | An aborted `rel_scan` ran on to its target before it went back | Bluesky runs the cleanup first, whose move waited its turn | A new target stops that knob's earlier move |

**Test.** `tests/api/test_scan_positions.py`. The four original cases ran again on real processes.

**Cost.** Reading a position waits up to 30 s for an API, and for the lag after a stop. A plan that gives a knob a second target without waiting no longer visits the first.

**What is left.** A device cannot tell that its plan was aborted. So a cleanup that moves only other knobs waits for the move under way.

**Failed first.** A model that reviewed this found two faults, which the same file now tests. While the ledger was paused, the check believed the same old result as the
position, and the client's own earlier move carried the epoch over (N303). Such a move now names that result's epoch. And an absolute move soon after a look at the position
was refused for one's own move in between (N300). A look no longer counts if the knob was moving, or the client has sent a command since.

**Caused by the fix of N213 (N304).** A stop halts every motor, so a second target for a moving knob also halted a motor that the plan drove itself. The cleanup after an
abort looks the same to a device, and a gateway cannot stop one knob. So the stop is now sent only if no other knob has left its setting, and otherwise the target waits, as it used to.
That look delays the stop by 0.3 s. A motor that the results do not show by then is still halted, and the abort of such a plan while another motor moves stops nothing until its cleanup is over.
