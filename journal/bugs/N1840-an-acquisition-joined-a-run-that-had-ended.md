# N1840: a whole acquisition joined a run that had ended

**State.** Fixed.

**Found by.** A model, while it worked on N1035.

**How it showed.** An outage of the streams began after one acquisition's end, and lasted into the next, whose numbers were set back. All 150 frames that came then went into the earlier run, in a transition. Of 400 shots, 300 were captured.

**Cause.** A fall was sought in the frame's own number, which had passed the last one by then. Timestamps were compared only if no end had come.

**Fix.** The numbers have fallen if an acquisition's first is not above the last that its port has sent.

**Test.** `test_an_acquisition_whose_start_an_outage_hid_gets_its_own_run_if_any_header_shows_it` in `tests/adapters/test_jungfrau_acquisitions.py`. The seeded test of one fault now forbids two acquisitions in a run, and its seed 57 failed before. On real processes there was one run before, and there are two now.

**Cost.** None.

**Rank.** 1

**Since then.** The rules that used times of arrival are gone: see [joining by numbers and ids](../jungfrau-joining.md).
