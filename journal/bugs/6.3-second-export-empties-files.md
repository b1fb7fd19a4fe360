# 6.3: a second export replaced a complete file

- **Found by** a model that tested the operator's tools, and had not written the code.
- **How it showed:** 1,736 hits became 987, with the archive away and the geometry file edited.
- **Cause:** The guard was the receipt, which an edited file or a new indexing version voids.
- **Fix:** The guard reads the frame numbers from the file itself, and the new file must hold each of them. Otherwise that epoch fails, and its file
  stays.
- **Test:** `adapters/export_whole::a_file_is_kept_whatever_its_receipt_says_and_the_other_epochs_are_written`.
- **Cost:** After an export without pixels, one with pixels writes nothing of a part while some of its pixels are out of reach, since the stream would
  shrink. A model that reviewed the fix saw that. The message says to export into another folder.
