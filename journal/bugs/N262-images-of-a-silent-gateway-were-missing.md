# N262: the images of a silent gateway were called missing

- **Found by** the model that fixed 3.9, for a standby. The model that fixed this found the takeover.
- **How it showed:** Of two gateways, one was paused for 35 s. Its images were missing, and their epoch final, until it woke.
- **Cause:** A receiver's word on what it holds stood for 20 s. A standby that took over did not get that word at all.
- **Fix:** The copy of the book carries it, and it stands for ten minutes. It ends after 5 s of silence if the gateway's port is closed, and after 20 s if the gateway was stopping.
- **Test:** `tests/adapters/test_dectris_held_images.py`.
- **Cost:** If a gateway's machine is gone, or one without a counter address is killed and not started again, no later frame turns `missing` for ten minutes. Epochs that lack no frame become
  `final` as before. Reports and the copy of the book each have a new field.
- **Left:** A silence of over ten minutes, which is an expected failure. A machine that is gone gives the same silence, and must not hold results up for ever.
