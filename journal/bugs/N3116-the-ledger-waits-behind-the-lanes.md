# N3116: the leading ledger waits for a core

**State.** Open.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** It waited two thirds of the time, and frequent moves made each commit dearer.

**Cause.** Judging lies between the fold and the commit.

**Fix.** None was tried. It belongs to the work on the surge.

**Test.** None, since only a timed run shows it. The cases are `ledger_waits_behind_the_lanes` and
`short_stays_make_every_commit_slow`.

**Cost.** None.
