# Two gateways that lost touch made one series two runs

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** Both runs began at frame 0, and 1,000 images were captured as 1,500 to 2,000.

**Cause.** Each book gave the series a random id.

**Fix.** The id is the detector's own name for the series, with the token of its `start`, or 0 where another gateway got that. The agent takes such twins for one series (`twin_of`). The name alone was rejected: detectors and simulators reuse it, and a gateway without memory would put new images under an old run.

**Test.** `tests/adapters/test_dectris_series.py`.

**Cost.** `Series` has the new field `rearmed`. The file of 0.3.0 is read as it is.
