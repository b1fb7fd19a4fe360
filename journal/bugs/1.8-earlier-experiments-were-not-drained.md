# A node with earlier experiments was called safe to switch off

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** `retire` exited with 0 and said so, though one of the two copies of each earlier experiment stayed on
that disk.

**Cause.** A node's process knew only the running experiment's log and members.

**Fix.** `control/members/earlier.py`. The node that leaves, and each that stays, opens its folder of an earlier
experiment as a second log. Batches are copied until two racks hold each, and the watermark goes along. The nodes that
stay join that experiment's list of members, and the steward has the hutch save the list without the leaving node before
it retires it. Readers already follow such lists. `--keep-disk` skips all this, and neither the command nor `status`
then calls the disk safe.

**Test.** `tests/members/test_earlier_experiments.py` and `test_status_of_retired.py`. On real processes, with three
machines, an edge and an archive node were replaced during a second experiment. With the folders of all four original
nodes deleted, `audit` and `export` of the first found all 254 frames.

**Cost.** Retiring takes as long as that copying. No archive runs for an earlier experiment, so all its pixels go along.
A node gives at most half of its free space, and `retire` waits and says so if that is too little. There are five new
messages.

**What failed.** The first fix only refused to retire such a node without `--keep-disk`, and `status` still called it
safe. Copying the folder whole, under the node's old name, would have been shorter. But it takes two copies of it to
keep the racks apart, and no reader would know the new address.
