# N1321: the acquisition after a module's restart could be lost whole

**State.** Fixed.

**Rank.** 2

**Found by.** A model, in 2 of 5,000 seeded stories with one fault. It came from the new joiner, and was never released.

**How it showed.** One of two modules counted from 1 again when the other was at 6. That acquisition was saved with the module masked. Of the next one, nothing was saved.

**Cause.** The restarted module's next numbers began just under the last that was counted. It soon reached that one, and so outvoted the sound module.

**Fix.** A port has no vote while it repeats the numbers that its misnumbered acquisition stood for.

**Test.** Seeds 3007 and 3973 of `test_no_frame_mixes_shots_and_no_shot_counts_twice` in `tests/adapters/test_jungfrau_faults.py`, which failed before. On real processes, 0 of 100 frames were saved before, and all after.

**Cost.** None.

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
