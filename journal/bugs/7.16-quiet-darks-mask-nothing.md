# 7.16: quiet darks masked no noisy pixel

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** None of 200 pixels with 50 times the usual noise, when that was 0.8 ADU.
- **Cause:** One condition guarded both the test for stuck and that for noisy pixels.
- **Fix:** Noisy pixels are always masked, against at least the rounding of whole numbers.
- **Test:** `science/constants_and_masks::a_noisy_pixel_is_masked_however_quiet_the_others_are`.
- **Cost:** None.
