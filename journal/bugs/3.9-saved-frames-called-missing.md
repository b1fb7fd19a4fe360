# Saved frames were called missing, and their epoch final

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** A ledger that was cut off from two holders, or slow to one, listed 1,805 acknowledged frames as missing. So did one whose gateway was still saving a burst.

**Cause.** It went by `caught_up`, which needs only half of the nodes, and which a slow stream of old deliveries satisfies. Nothing told it what a gateway held.

**Fix.** Before it pledges frames as missing, the ledger asks every node for its holdings. All but one must answer, and all that they name must be counted. A dead node's share counts once repair has copied it. Receivers report their oldest unsaved image, and the watermark carries it as `unsaved_from`.

A timestamp on each `caught_up` was rejected: the flag is as old as the queue that it came through.

**Test.** `tests/ledger/test_missing.py`, and `test_images_that_a_gateway_still_holds_are_not_missing` in `tests/adapters/test_dectris_series.py`.

**Cost.** `missing` and `final` come up to 0.5 s later, and wait for repair after a node's death. With two nodes silent they wait until one returns or is retired. Each pledge costs one call to every edge node.

**Found again.** The model that reran the burst's case on a starved machine got `final` with 3,216 of 8,000 frames "missing". The ledger
ignored `unsaved_from` once the watermark was 5 s old, as it is when the gateway is starved or full, or the agent is away. The book did the same for
a receiver that was silent for 5 s. The watermark's word stands for ten minutes, and so does a receiver's (N262). Some limit must stay, since a dead
gateway looks like a paused one and must not hold `final` up for ever. The test is `tests/adapters/test_dectris_held_images.py`.
