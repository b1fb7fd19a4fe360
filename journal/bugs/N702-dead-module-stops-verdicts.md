# N702: one dead module stops all verdicts

**State.** Fixed.

**Rank.** 3

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Every frame lacks packets, so none enters a verdict until a person masks the module. A warning names it.

**Cause.** An incomplete frame gets another reduction version, since a weak hit could pass for a blank.

**Tried.** Counting such frames made moves look worse than they were. Counting them only if the module was dead from the start was measured: of 400 synthetic crystals, 268 were hits with an eighth of the detector dead, against 290.
A gateway that restarts, or a reducer that is loaded, after the module's death sees it dead from the start too. The 8% would then be laid to the next move, so it was not built in.
A cure needs the missing modules in each epoch's setup. An agent that masks the module by itself would be a new feature, and would go on dropping that module's pixels once it is back.

**Test.** `test_frames_enter_verdicts_though_a_port_has_been_dead_from_the_start` in `tests/adapters/test_jungfrau_steering.py`, expected to fail.

**Cost.** None.

**Fix.** A mask no longer erases pixels (N2001), which ends the objection above. The gateway steers a new reduction setting, `dead_rows`, once a port has been missing for 2 s of frames, and lifts it
5 s after the port is back. That is an ordinary command, so it opens an epoch, and the log says who sent it. A new run was weighed instead. But its epoch continues the one before, so the lost hits would have been laid to the last move.

**Its test.** `test_a_dead_module_gets_an_epoch_of_its_own_whose_frames_enter_verdicts` replaces the one above. It kills a module from the start and midway, and brings it back.

**Its cost.** The frames of the first 2 to 3 s enter no verdict. The command ends a trial, and makes the edge nodes read their files again, as a new mask does. The gateway learns the epoch from a first command that is rejected.
