# A knob without an upper limit made every steered file look damaged

**Found by.** A model, in the review of the fix for 1.14.

**How it showed.** With `limits = [0, inf]`, a sound mask failed with "Check that no file is damaged". 0.3.0 applied it.

**Cause.** The cluster's settings reached the process that tries the files as JSON, which has no infinity.

**Fix.** They go as MessagePack.

**Test.** `tests/edge/test_settings_of_capture.py::test_files_can_be_tried_although_a_knob_has_no_upper_limit`.

**Cost.** None.
