# N2582: each connection kept its call numbers

**State.** Fixed.

**Found by.** A model, in a run of an hour.

**How it showed.** The active agent grew by 10 kB a second, whether epochs came quickly or slowly, from 58 to 83 MB.

**Cause.** `tracemalloc` in virtual time named `Caller`. It numbered its calls with `itertools.cycle`, which keeps what it has given: up to 2.6 MB for each connection.

**Fix.** It counts.

**Test.** None. The growth was bounded.

**Rank.** 3
