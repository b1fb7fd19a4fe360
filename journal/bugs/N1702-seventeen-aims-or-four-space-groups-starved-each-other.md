# N1702: seventeen aims or four space groups starved each other

**State.** Fixed.

**Rank.** 2

**Found by.** A model that read the code.

**How it showed.** By reading, and then in tests. Asked in turn, each question displaced the one that was to be asked next, so none was ever
`current`.

**Cause.** The ledger kept 16 questions of a data set and 64 predictions, and the broker three space groups, however lately the others had
been asked.

**Fix.** Nothing that was asked in the last 10 s is displaced. Beyond 256 such questions of a data set, or 1,024 predictions, a new one is
refused with that reason.

**Test.** `test_many_aims_all_get_their_figures_and_too_many_are_refused` and
`test_many_space_groups_that_are_asked_about_in_turn_are_all_merged`.

**Cost.** A broker holds sums for every space group that is being asked about.
