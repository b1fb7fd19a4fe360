# N2013: `enough` gave mixed answers

**State.** Fixed.

**Found by.** Two models, which used the page and the terminal of release 0.6.0.

**How it showed.** `enough` reported on the tag `untagged`, which had no frames, and waited a minute for it. It said "all tags: Enough" while each tag said "Not yet". After a change of aim, the page said "Nothing is merged" of 8,698 merged crystals.

**Cause.** The list of tags was that of the labels. A question about a tag without crystals stayed at `working` while any other crystal came. The answer for all frames was that of the tags merged together,
which nobody with tags wants. Each aim has figures of its own, and the lack of them was worded as the lack of a merge.

**Fix.** Only tags with frames are listed, and a tag without indexed frames is `no_crystals` at once, for `quality` too. Once all tags together are enough, the API asks about each named tag, and says "Enough" only if each is.
A new aim is told "There are no figures for this question yet".

**Test.** `api/enough_wording`, and `api/completeness_system::a_tag_without_frames_is_not_reported_on_and_not_waited_for`. On real processes, `enough --tag untagged` took 0.6 s.

**What is left.** `enough` still waits for a fresh answer for each tag in turn. Its first call took 57 s for two tags and 6,900 crystals, on a busy machine.

**Cost.** Once all tags together are enough, a viewer of that answer has the compute centre predict for each tag too.

**Rank.** 2
