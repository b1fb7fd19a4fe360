# N491: an oriented plate was dropped if its frame had salt too

- **Found by** the model that fixed N352, in a sweep of peak lists.
- **How it showed:** With 30 spots of salt in each frame, 53 of 300 plates of 15 to 70 spots were no hits, and 96 of 300 of up to 25 spots.
- **Cause:** A plate's circles count as rings, and the lattice had to fit nearly all peaks, the salt's included.
- **Fix:** In part. The 16 peaks nearest the beam are tried too. Then 5 and 8 of the 300 are dropped.
- **What failed:** With only 15 spots of the plate, 135 of 300 are still dropped, against 179. Too few of them lie inside the salt's rings to give the evidence that no powder reaches.
- **Test:** `science/screens::plates_with_salt_in_the_same_frame_are_hits`, an expected failure for 15 spots. It was not run on a live cluster.
- **Cost:** 8 to 18 in 10,000 frames of salt count as hits, against 1 to 7. No frame of ice did, of 20,000. A frame of salt takes a second search, about 0.1 ms at the edge and at the ledger.

What was left is dealt with in [counts-follow-all-records.md](../counts-follow-all-records.md).
