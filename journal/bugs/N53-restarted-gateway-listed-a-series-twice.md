# A restarted gateway gave an old series a second run

**Found by.** A model that restarted two gateways at random under short series, and had not written the code. It showed in two of three runs.

**How it showed.** 81 series became 82 runs. The extra run was empty, and ended the series that was running.

**Cause.** A gateway notes the newest series on disk, listed or not. After a restart it counted as listed, but had no id for the
agent yet, and went by its bare key. The other gateway had listed it with its `start`, and the agent saw no twin.

**Fix.** A book gives every listed series of its copy the id that listing gives. A file of 0.3.0 keeps its own.

**Test.** `test_a_series_that_was_noted_on_disk_before_it_was_listed_gets_the_id_that_another_gateway_gives_it` in `tests/adapters/test_dectris_series.py`.

**Cost.** None.
