# 7.5: `calibrate` averaged in what was no dark

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** Lost packets put a G2 pedestal 80 photons off, a frame of zeros lowered all by 60 ADU, and storage cells were mixed.
- **Cause:** Every word with the right gain bits counted.
- **Fix:** Flags are left out, and zeros under a real pedestal. A first pass finds frames whose mean is far from the others'. Several storage cells
  are refused.
- **Test:** `science/constants_and_masks::lost_packets_are_no_part_of_a_pedestal`, `::frames_with_light_in_them_are_left_out` and
  `::darks_of_several_storage_cells_are_refused`.
- **Cost:** The darks are read twice. The first version kept every 61st pixel of each, and a model that reviewed it saw 1.7 GB for 3,000 darks, so the sample is now about 1,000 pixels.
