# A thin jet with few crystals was called off

The ring went back to its greatest height after any 1,000 blanks. With buffer or a dilute sample, a jet with 10 or 20% of that ring was then off for good,
also after a slow change that 0.4.0 had followed. And 1,000 frames are 100 s at 10 Hz.

Now the ring's recent mean decides. With no trace of it left, the greatest height applies at once. A trace that lasts for 320 frames becomes the usual height.
The first version accepted any trace. But a window may leave a ring too, and a stopped jet would then count as blanks. So a trace is not accepted if the crystals stopped when the ring fell.
Where only hits show the sample, they count as stopped after 30 of the full jet's gaps between hits, and 1,000 frames at least.

A buffer jet that stops behind a window with a ring is flagged for 320 frames only. What else the frames cannot tell apart is in jet-unknown.md.
