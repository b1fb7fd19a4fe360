# N703: a gateway that dies loses what it alone had

**State.** Beyond fixing.

**Rank.** L

**Found by.** A model. It is a known issue of 0.5.0.

**How it showed.** Images that were received and not yet saved are listed as missing. None was acknowledged.

**Cause.** Stream V2 has no acknowledgement, and cannot send an image again.

**Why no fix is possible.** The detector forgets an image once it is sent. Whatever the gateway does first with it, it can die before that. Spooling to a local disk would shrink the loss in one double fault, an edge outage and then the death of only the process. It was not built: it needs a disk as fast as the raw stream.

**Test.** `test_images_outlive_the_death_of_the_gateway_that_alone_has_them` in `tests/adapters/test_dectris_held_images.py`, expected to fail.

**Cost.** None.
