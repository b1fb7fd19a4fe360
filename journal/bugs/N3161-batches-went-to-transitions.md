# N3161: a source that delivers in batches had only transitions after a move

**State.** Fixed.

**Found by.** A model that tested 0.7.0 from outside, on its unchanged programs.

**How it showed.** Frames came a second at a time. After one move there were 54 epochs and no steady frame.

**Cause.** The gateway forgot a lateness after 0.15 s, so between batches it said that it had caught up. The agent opened a steady
epoch, the next batch proved older than that epoch, and so on for ever.

**Fix.** A lateness is over when prompt images have followed it, or after a silence half as long again as the lateness itself, and 5 s at most. Without that bound, a series that cannot be dated never became final.

**Test.** `adapters/gateway_batches`. The case `batched_source_puts_everything_in_transitions` failed in four runs of five before,
and passed three of three after.

**Cost.** A series that ends on late images is confirmed later, by up to 1.5 times their delay.
