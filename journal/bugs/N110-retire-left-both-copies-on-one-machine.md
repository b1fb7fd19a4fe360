# `retire` left both copies on one machine or one disk

**Found by.** A model.

**How it showed.** With no `rack` written, the only archive node on a second machine, or on a second disk, was retired
as "safe to switch off". The loss of the one disk that was left cost the trimmed pixels of 912 of 2,020 hits.

**Cause.** Trimming takes machines and file systems for racks. The refusal looked only at racks that were written, and
the drain knew nothing of file systems.

**Fix.** `racks_of` takes the archive nodes' file systems too, and the refusal, the drain and the steward's proof all
use it.

**Test.** `tests/members/test_placing.py`.

**Cost.** Such a retirement takes `--one-rack`.
