# N2275: a JUNGFRAU's halves that die in turn lose whole acquisitions

**State.** Open. The manual states it.

**Rank.** 3

**Found by.** A model that tested the new joiner.

**How it showed.** With two ports, only port 0 sent one acquisition, and only port 1 the next. On real processes the half frames of the second were neither saved nor counted as captured, until both ports sent again. No shot was mixed or doubled. Within one acquisition, halves can die in turn without loss.

**Cause.** A half is accepted only if one of its ports took part in the acquisition before.

**Attempts.** We thought of accepting a half whose numbers begin beyond the last saved frame. But a module that has missed an acquisition's triggers numbers the same shots lower by that acquisition's length. If the other port is then late, both halves pass that test, and each shot is saved twice. It was not built. Half frames enter no verdict anyway.
