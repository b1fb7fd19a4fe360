# N3207: Yes stood beside silent edge nodes

**State.** Fixed.

**Found by.** A model that used the page of 0.7.0 in a browser.

**How it showed.** With all edge nodes but one paused, the answer stayed green for 4.5 s.

**Cause.** It followed the conditions, which wait until their cause has lasted, and took any saved frame of the last 3 s
for saving.

**Fix.** The first look that shows a risk gives "Not known". So does a look without fresh results, unless the edge
nodes' counts keep up with the frame rate, or a series has just ended whole.

**Test.** `tests/api/test_first_screen_outages.py`, `test_the_first_look_that_finds_edge_nodes_silent_ends_the_yes`, in
a browser.

**Cost.** An edge node that misses one question about its health gives "Not known" for a second. No condition is raised.
