# The best setting was wrong in three ways

**Found by.** A model that had not written the code, in the tests of 0.3.0.

**How it showed.** After a `reindex`, no setting taken while the centre was silent could be the best. A setting that had
lost a trial was the best, since its first readback was 0.3002 for 0.3. The report named none if the last epoch was
empty.

**Cause.** The hutch's figures were used only if it had them for every setting, and a `reindex` discards them. Settings
were compared exactly. The report read `best_epoch` only from epochs with frames, though the newest steady epoch carries
it.

**Fix.** Each indexer names its best. If no one indexer has seen both of those, their lower limits decide, scaled by the
newest setting that both indexers have seen. Settings are compared within their knobs' tolerances. The report reads
`best_epoch` from every result.

**Test.** `test_a_setting_of_the_hutch_competes_with_those_that_only_the_centre_has_indexed` in
`tests/verdicts/test_hutch.py`, `test_a_beaten_setting_is_known_within_the_tolerance_of_its_knob` in
`tests/verdicts/test_alternation.py`, and `tests/adapters/test_report_best_setting.py`.

**Cost.** None.
