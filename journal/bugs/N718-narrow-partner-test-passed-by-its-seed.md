# N718: the test of leaving a narrow partner passed by its seed

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** Ten seeds gave 0.76 to 1, against a limit of 0.8. The product had been made to skip a question at its start, to
restore the test's draws.

**Cause.** Not a slow move, as was supposed: in every seed the node had left its partner by 2.5 s. It then shared the next one
with the narrow node. The test's links gave each connection an even share, even one that could use only a tenth, so 0.5 was left
for a load of 0.6.

**Fix.** The test's links pass on what a connection cannot use, as TCP does. The limit and load are the same, ten seeds run, and
the question is asked again. The tutorial's test, which shares this number, was not looked at.

**Test.** `tests/edge/test_full_links.py`, `test_a_node_leaves_a_partner_whose_link_alone_is_narrow`.

**Cost.** None.
