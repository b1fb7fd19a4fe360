# N1408: a late hit kept its pixels, but as a blank that no export reaches

**State.** Fixed.

**Rank.** 1

**Found by.** A model, by reading, while it fixed N1007.

**How it showed.** The fixes of N815 and N816 stored such a frame with its pixels and without peaks. It was not counted as a hit or exported, and its pixels had the later mask and energy.

**Cause.** The doubt only added to the frames whose pixels are kept.

**Fix.** A blank that is a hit under settings in doubt is reduced by those, and its row has their version and energy. So a doubt must now be narrow. Nodes say for how long they have known the settings, and a gateway reads the detector's clock first. Without the second, a restarted gateway gave an old threshold to images from after the change.

**Test.** `tests/adapters/test_late_frames.py` asks for the peaks, and for the new threshold in a backlog from after the change.

**Cost.** A hit in doubt is searched up to three times. A stream that cannot be dated keeps the hits of a looser setting for an hour. So may the backlog of a gateway that starts together with all edge nodes. Such rows enter no verdict.
