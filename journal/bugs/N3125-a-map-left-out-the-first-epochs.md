# N3125: a map of over 1,024 epochs left out the first

**State.** Fixed.

**Found by.** A model that tested 0.7.0 on real processes.

**How it showed.** A chip that was scanned in 1,100 series lacked its first rows.

**Cause.** A map held at most 1,024 stretches, and each epoch takes one.

**Fix.** That limit is gone. Those on frames and epochs bound the memory. A map that is cut at four million frames names the first epoch that it has.

**Test.** `test_a_map_of_very_many_epochs_has_the_first_too`, and the case `map_of_many_epochs_leaves_the_first_out`.

**Cost.** None.
