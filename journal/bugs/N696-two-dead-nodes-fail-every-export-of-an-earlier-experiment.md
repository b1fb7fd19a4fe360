# N696: Two dead nodes fail every export of an earlier experiment

**State.** Open.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** The error names them, even if repair ended between the two deaths and the files are whole.

**Cause.** Nothing lists what an ended experiment held, so nobody knows that the two shared no batch.

**Fix.** None was built. Left to try: save the list of its batches when a repair ends, and check exports against that.

**Test.** `members/earlier_repair::dead_nodes_leave_an_earlier_experiment_unless_they_may_have_shared_batches` is an expected failure.

**Cost.** None.
