# N3882: a node that needed an old format would have raised the newest

**State.** Fixed.

**Rank.** 3

**Found by.** A model that added stored format 4, before any release had it.

**How it showed.** An experiment of 0.7.0 that reached 250 epochs after the upgrade would have gone to format 4 unasked, and so could not go back.

**Cause.** Agents asked for the newest format that all nodes knew.

**Fix.** They ask only for the one that they need.

**Test.** `control/long_history::an_old_duplicate_never_applies_twice_whatever_is_restarted_or_lost` failed without it.

**Cost.** None.
