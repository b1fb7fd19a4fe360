# Talking only to the IOC

## The problem

A Channel Access gateway takes a write, and passes it on whenever it next reaches the IOC. So a move could begin after its
stop. Release 0.4.0 watched for such targets and halted the motor. That watch was mended three times (N141, N530, N573), and
three faults remained: a short move was made in full, a write of the present target could not be seen, and a person who gave
the same target was stopped. A gateway also answers reads from its cache by default, so an IOC that is cut off looks like a
motor at rest, or a counter that stands still, and the agent vouches for frames that it cannot know about.

A direct connection has neither fault. The kernel drops it if a write is not acknowledged within 1 s, and each read is the IOC's.

## Options

| Option | Outcome |
|---|---|
| Go on watching | The three faults follow from the record not saying who wrote a target. Nothing cures them |
| Recognise a gateway by its answers | We know of nothing in the protocol that marks one |
| Send searches only to the named IOC | Not tried. Several IOCs on one machine share UDP port 5064, and a unicast search reaches only one of them |
| Search as `EPICS_CA_*` says, and check the server once connected | Not tried. A gateway that answers first would win every search |
| Search as before, and ignore the answers of every other server | Chosen. With a second server that has the same PVs and answers first, the IOC is still found. Without the filter, all four such tests fail |

The port is optional, because only one IOC on a machine gets TCP port 5064, and the others get a new one at each start. Addresses
are numeric, so that no name service lies between an agent and a stop.

It is the agent that demands the address, and not the reader of the cluster file. Stored experiments keep their cluster files, and
must still export. The field `unshown_targets` in an agent's stored state is ignored when it is read.

## What it costs

- A site that lets the agents' machines reach only a gateway loses motor records and `counter_pv`.
- Somebody who gives a gateway's address as `ioc`, or leaves out the port where a gateway shares the IOC's machine, gets the old
  faults without the old watch. The error message and the manual warn of that.
- The filter replaces one method of caproto's search results. The tests run against caproto itself, so a change there would show.

No real gateway took part in the tests.
