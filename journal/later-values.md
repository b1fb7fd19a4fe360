# The order and the shots of later values

## The problem

Values that come apart from their frames raise two questions. Which of two numbers is the later? And which shot does a pulse id mean? Release 0.7.0
answered the first by a wall clock (N3171), and the second by the frames that happened to be read together (N3172, N3173).

## The order

Only the last option was built.

| Option | Why not, or why |
|---|---|
| The client's clock or counter | Two programs, or one that restarts, have no common order |
| A counter in the control store | Saving would depend on the store, and a restored store goes backwards |
| One above the highest stored for these keys | A shot can be named by frame and by pulse id. And a call that failed may land later, with the same number as the next |
| **A turn that is stored before it is given out** (chosen) | Every call that begins later sees it, whether its values ever arrive or not |

A turn is a sheet under a run that no detector has, so the frame index finds the higher ones, and nodes of 0.7.0 store it and pass over it. The clock
remains as a floor. That keeps the search short, and puts new turns above the dates that 0.7.0 stored.

## The shot

Neighbouring frames with one id are a burst. To know that an id is unique takes all ids of the run. An index of ids on the edge nodes would have cost
the saving path, and older logs would lack it. So each reader goes through the run's rows once, and keeps the ids' steps compressed. While ids only rise,
nothing more is needed. Otherwise it sorts all of them whenever new frames have come, which is the part to improve if long runs with such ids are slow.

Making every repeated id missing would be simple, but a run at LCLS would lose all its delays after six minutes. So a call stores the run's newest frame.
If the beam runs and all of the call's ids are due within ten seconds of that frame, each means that shot. The span shrinks to a third of a round behind
and a quarter ahead. Otherwise the call changes nothing, and warns. At first it made the values of all rounds missing, so that a short stall erased them (N3503).

**A wrong guess:** that such a call should be refused. On a busy machine the timing tool fell a few seconds behind, and the exception ended it.

## Ids that are due

Runs at LCLS are mostly shorter than a round, so no id repeats within one. Two things still gave a shot another round's value: a tool that outlasts the run (N3502), and a call
without `run` that is just ahead of its frames, which matched in every run (N3721). In both, the call's ids are those of the present pulses.

A call whose ids all lie within ten seconds of the newest frame's is *due*, and says so in its moment. It then names no shot of an earlier run, and of a later run only the first twenty seconds, or as far as its ids lie ahead if they have only ever risen.
Ids that have counted for over an hour, as at SwissFEL or the European XFEL, are never due, so nothing changes for them.

The first design ran a clock on from the newest frame, and guessed the end of a round from the highest id. It lived in one API process, and was lost in a pause of ten seconds.
After a pause, no clock can say which ids are due, since the length of a round is unknown. So it is gone. A tool that gives ids beyond the newest frame for three seconds has *run on*.
That is stored on the edge nodes, and from then on every call is due, until more frames come. A table that is given ahead of a run comes faster than its pulses, and leaves no mark.

A call without `run` that is not due is taken only if the ids have risen from each run to the next. That reads the runs back to the first fall, which is under an hour of ids.
If saved frames had reached all its ids, it names no later run.

| Option, of which none was built | Why not |
|---|---|
| Declare the length of a round | It is one more setting, and whoever leaves it out gets the old errors |
| Give a value to the only run that has its id | The call may mean a pulse of another round that has no frame |
| Bind every due call to the newest run | A call across the end of a run would silently lose half of its values |
| Refuse to overwrite by id once the beam has stopped | That is how an analysis corrects a run |

## What cannot be told apart

- A few old shots that are corrected by id just as their ids come round again are taken for the new ones. The manual says to correct them by frame.
- A tool that is ahead when the ids first come round seems to correct the run's first shots. Both shots' values become missing, and nobody is told, since the
  repeat does not exist yet.
- A tool that falls silent within three seconds of a short run's end, and speaks again a round later before any new frame, seems to correct that run.
- Values that are given without `run`, over ten seconds ahead of their frames, reach every later run that has their ids.
- A value of 0.7.0 has no moment. If its id is repeated in the run, it is now missing.
