"""A source for `adapters.gateway`: a JUNGFRAU's frames, from the ZeroMQ streams of slsReceiver.

Three kinds of process share a `ring` of pixels, and no pixel is copied between them:

- Each `port` has one. Its `subscriber` reads a part straight into the ring, and it reports the `header`.
- The `coordinator` sees only those reports. `joiner` decides which parts belong to one shot, `buffer` how long to wait
  for them, and `acquisitions` which series they are of.
- Each lane takes the joined frames (`handover`), and reduces them where they lie.
"""
