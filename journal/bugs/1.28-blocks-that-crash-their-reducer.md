# A block that freezes nodes goes on killing, and a crash in a lane ends the sender

**Found by.** A model that had not written the code, in the outside tests of 0.3.0.

**How it showed.** A block whose nodes fell silent 0.6 s before they died killed 10 to 17. A planted segfault in a
lane's reducer ended its program. No real frame is known to do either.

**Cause.** A death counts against a block only if the node had it unanswered and was not yet late. A lane reduces in the
sender's process.

**Fix.** None.

**Test.** Two expected failures in `tests/edge/test_lane_guards.py`.

**Cost.** None.

**What failed, and what is left.** Neither change was built. Counting silent nodes would make every cut of a lane's
network look like three deaths, and so give up good blocks for a real fault in order to guard against a planted one. A
lane sees the two exactly alike. Reducing in another process would copy every frame, which costs more than reducing it;
`threads=0` is that choice.
