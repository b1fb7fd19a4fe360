# N3823: a JUNGFRAU's lost first frame still swapped light and dark

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tested the second fix of N3151 on real processes.

**How it showed.** The tags were swapped without a warning if the first frame was lost twice in a row, or if one port had lacked the last frame before.

**Cause.** Two of the signs of a first shot were guesses: the first number of the acquisition before, and a number left out after an uneven end.

**Fix.** Both are deleted. A run has tags only if a frame before its first would have had the number 0, a number of the acquisition before, or no time.
The second of these no longer counts where numbers are set back, since an acquisition that lacks its first frame seems to run on from a single shot.
Nor does it count after a first acquisition that gave each machine only one frame, and only the highest number of all machines counts. Further draws of the property test showed both.

**Test.** `test_no_tag_is_wrong_however_often_first_and_last_frames_are_lost`, with one to three machines.

**Cost.** A detector that waits for a trigger gets no tags if its numbers are set back to another number than 1, or if the client left a number out after a stop.
