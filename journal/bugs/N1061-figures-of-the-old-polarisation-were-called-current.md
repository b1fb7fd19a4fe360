# N1061: Figures of the old polarisation were called current

**State.** Fixed.

**Found by.** A model that had not written the code.

**How it showed.** After an edit of `polarisation` and a restart of the broker, the first `quality` gave the old figures as current.

**Cause.** The ledger judged a kept answer by its epochs alone.

**Fix.** A broker gives its polarisation with each request for plans. When that changes, the ledger forgets its answers.

**Test.** `refine/merging_centre::no_figure_outlasts_a_change_of_the_brokers_polarisation` fails without the fix. The finder's case passes
on real processes.

**Cost.** None.

**Rank.** 3
