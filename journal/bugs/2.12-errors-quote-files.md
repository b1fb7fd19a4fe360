# 2.12: an error quoted a steered file

**Found by.** A model, in the outside tests of 0.3.0.

**How it showed.** `steer geometry=credentials/FILE` showed that file's first line to every viewer.

**Cause.** The parser's errors quote the line at fault.

**Fix.** For the cluster's geometry, a text without panels gets one fixed sentence, and any other error gives the line's
number without its text.

**Test.** `tests/control/test_generated_input.py`.

**Cost.** None.
