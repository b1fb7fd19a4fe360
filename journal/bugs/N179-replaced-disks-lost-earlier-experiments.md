# N179: disks that were replaced by the manual lost the earlier experiments

- **Found by** two models that tested independently, and had not written the code.
- **How it showed:** During the next experiment each disk was replaced in turn, with a wait for `single_copy_batches` = 0. All 150 hits of the experiment before were gone in one case, and 1,685 of 5,091 in the other. There was no alarm.
- **Cause:** Repair and the gauge knew only the running log. Earlier experiments were copied only by a node that was being retired.
- **Fix:** `control/members/earlier_repair.py`. Each node takes stock of its earlier folders, and its holdings carry a digest of that. What one node alone holds counts in the gauge, and is copied through the hand-over's session. The gauge is absent while a digest differs from the one that was compared. `delete` leaves a mark, so that neither repair nor a hand-over brings the experiment back.
- **Test:** `members/earlier_repair`.
- **Cost:** A node opens the log of each earlier experiment at its start and at each change of members. The gauge is absent while a node of an older release answers. An experiment that an older release deleted on only some machines is copied back.
- **Later:** N240 added the scrub, and N241 bounded the room.
