# N310: a restarted gateway forgot that a silent one held images

- **Found by** a model that reviewed the fix of N262 on real processes, and had not written it.
- **How it showed:** One gateway was paused with images, and the other was restarted. After 15 s, 125 of 400 frames were missing, and their epoch final.
- **Cause:** Only the silent gateway could have told the restarted one.
- **Fix:** Each gateway with a counter address keeps the other gateways' receivers in `holders-1.msgpack`. After a restart they may hold any image, until they
  report, their port is closed, or ten minutes have passed. No series waits for them. What each holds is not written down, since that changes with every image.
- **Test:** `test_held_images_are_not_missing_though_the_other_gateway_restarts` in `tests/adapters/test_dectris_held_images.py`. The original case
  ran again on real processes, with none missing.
- **Cost:** A small file, written when a receiver joins or leaves, and one more field in the copy of the book. If a gateway starts while the machine of another that it last knew
  is off, no frame turns `missing` for ten minutes. A gateway that starts with an empty folder knows of no other, and neither does one of an earlier release at its first start.
