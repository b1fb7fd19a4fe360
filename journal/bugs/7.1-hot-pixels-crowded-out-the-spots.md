# 7.1: over 4,096 hot pixels made every crystal a blank

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** With 5,000 hot pixels, none of 30 crystals was stored.
- **Cause:** The finder kept a frame's 4,096 brightest finds before anybody had asked which of them were lone or hot.
- **Fix:** It lists everything. The limit applies after the hot pixels have been learnt, and drops lone pixels first, then hot peaks, then the faintest.
  Lone pixels also raised the number of line pieces that a frame needs for the streak's flag, and no longer do.
- **Test:** `science/hidden_spots::more_hot_pixels_than_a_peak_list_holds_leave_room_for_the_spots`.
- **Cost:** A sort, in frames with over 4,096 finds.
