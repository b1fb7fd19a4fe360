# N878: live view spoke of a transition

**State.** Fixed.

**Found by** a model that tested 0.5.0.

**How it showed.** Just after a move, "No crystals seen" was of the frames of the transition. Around a pause of the ledger, the view blamed the detector.

**Cause.** The words did not say whose frames they were, and named one of several causes.

**Fix.** Words on a transition say so. Those for no frames name the nodes too.

**Test.** `tests/ledger/test_live_frames.py::test_the_words_on_a_transitions_frames_say_so`

**Cost.** None known.
