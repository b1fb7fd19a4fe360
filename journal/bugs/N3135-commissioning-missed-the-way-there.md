# N3135: commissioning vouched for a direction that it never watched

**State.** Fixed.

**Found by.** A model that tested release 0.7.0 on real processes.

**How it showed.** Every move up upset the jet for 2 s. `commission --to 12` found no upset, and the next move to 12 was called "Worse".

**Cause.** Only the stay after the way back is searched. With one place to go to, that was always the same direction.

**Fix.** A place without a mirror image on the other side gets as many stays as home, so that the way there is the way back.
The same mistake lay in the level that upsets are held against. It was taken within two stays of a move, so an upset that followed every move for longer passed for the level.
Now it is the end of the longest stay, and the report names that limit.
The knob also goes back after a new series, another knob's move, SIGTERM and SIGHUP. It stays after a Stop, and where somebody else or a fault has left it, and the error then says so.
With two mirrored places, as by default, both directions are watched on their way home only. The jet may miss the beam at those places.

**Test.** `tests/api/test_commissioning.py::test_both_directions_are_watched`, and the tests after it.
The case `commissioning_to_one_side_misses_the_way_there` found 2.0 s, and the idle move was not called.

**Cost.** Two stays more, and four more for each place that has stays of its own. The jet must give hits there, or no bound is found.
