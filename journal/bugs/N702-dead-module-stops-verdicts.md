# N702: one dead module stops all verdicts

**State.** Open.

**Rank.** 3

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Every frame lacks packets, so none enters a verdict until a person masks the module. A warning names it.

**Cause.** An incomplete frame gets another reduction version, since a weak hit could pass for a blank.

**Tried.** Counting such frames made moves look worse than they were. Counting them only if the module was dead from the start was measured: of 400 synthetic crystals, 268 were hits with an eighth of the detector dead, against 290.
A gateway that restarts, or a reducer that is loaded, after the module's death sees it dead from the start too. The 8% would then be laid to the next move, so it was not built in.
A cure needs the missing modules in each epoch's setup. An agent that masks the module by itself would be a new feature, and would go on dropping that module's pixels once it is back.

**Test.** `test_frames_enter_verdicts_though_a_port_has_been_dead_from_the_start` in `tests/adapters/test_jungfrau_steering.py`, expected to fail.

**Cost.** None.
