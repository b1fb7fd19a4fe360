# N2276: numbers that are set back while a JUNGFRAU's gateway is down give a false warning

**State.** Open.

**Rank.** 3

**Found by.** A model that tested the joiner. It left no script, and this file rests on the entry in the known issues.

**How it showed.** Both runs got the warning that the counter has fallen back. If the outage hid the fall, the two acquisitions shared a run, and results were stale until the second ended.

**Cause.** The shared run is the limit of [N1035](N1035-short-tail-joined-the-run-before.md): the headers are those of one acquisition that was held up. The false warning has not been traced or reproduced.

**Fix.** None. Numbers that run on, or an id for each acquisition, avoid the shared run.

**Test.** The expected failure `test_a_first_fall_without_an_id_is_noticed_though_an_outage_hid_every_sign_of_it` shows the shared run. No test shows the warning.
