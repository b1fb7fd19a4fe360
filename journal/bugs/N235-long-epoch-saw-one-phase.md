# A long epoch saw a rhythm of 2 s in one phase

**Found by.** A model that tested verdicts on real processes.

**How it showed.** With a laser on for every other second, the hit rate of a 22-minute epoch read 29.8% beside counts of 19.8%.

**Cause.** Its means rested on every second second.

**Fix.** A hash chooses one second of each pair, and so on at each halving.

**Test.** `refine/long_epochs::a_rhythm_of_whole_seconds_is_seen_in_all_its_phases`. On real processes, with frames sent faster, it reads 20.3%.

**Cost.** Older checkpoints hold other seconds. They are not used, by the new version of [N231](N231-corrected-energy-ended-with-its-epoch.md).
