# N205: a buffer that was rightly used again raised the alarm `corrupt`

- **Found by** a model that tested the core on real processes.
- **How it showed:** A raw lane used each buffer again once it was settled. Six pauses of one edge node gave 11 failed checksums, dropped connections and the alarm. Nothing wrong was stored.
- **Cause:** Another node had saved the block while its pixels were still lent to the slow node's socket. That node could not tell this from damage.
- **Fix:** The node refuses such a block and keeps the connection. The lane knows whether the block was settled. Only if it was not does it tell the node, which then acts as before.
- **Test:** `test_changed_pixels_count_as_damage_only_if_their_block_was_not_settled`, in `tests/edge/test_lane_guards.py`, and the finder's case.
- **Cost:** One new message, and a field in `BlockAnswers`.
