"""Where each 5% goes. A move gets a verdict and a quick statement, and each may be wrong for `ALLOWED` of all moves."""

ALLOWED = 0.05

# The verdict. See journal/ordinary-changes.md.
#
# A metric is called at odds of 1 / its share. On a jet that is like one of the filters', that bounds the chance of a
# false call, however often anyone looks. The hit rate comes first, and yield mostly errs together with it.
SHARES = {"hit_rate": 0.04, "index_rate": 0.00125, "yield": 0.00125, "resolution": 0.005}
TESTED_TWICE = ("index_rate",)  # On the hutch's sample and on the centre's, whose errors differ.
# Once one of its two factors has been called, the move has an effect or the verdict is false already.
YIELD_SHARE_AFTER_A_FACTOR = SHARES["hit_rate"] + SHARES["yield"]
# All tags together, until the verdict on all frames or a changed contrast shows that the move had an effect.
TAGS_SHARE = 0.00125
#
# One risk lies outside that sum, since no odds bound it: what the jet did unwatched, during a long move or a wait. That
# is drawn once, so a plain bound on it is valid. The jet may also have dropped out for longer than ever, which
# `counts.stoppage` puts down to the move. `benchmarks.verdicts` measures that all together stay within `ALLOWED`.
GAP_RISK = 0.015

# The quick statement (`so_far`). See journal/quick-statement.md.
#
# A metric has left its band when it lies this many deviations from what the jet would have given. On a jet whose
# wander is normal, and over all looks, the three together do that by chance for `SO_FAR_AT_THE_FLOOR` of the moves.
# Yield has most of that share, since the hit rate mostly errs together with it.
SO_FAR_DEVIATIONS = {"hit_rate": 3.1, "index_rate": 3.6, "yield": 2.9}
SO_FAR_AT_THE_FLOOR = 0.035
# On any other jet the band widens until only these shares of the sham moves leave it, by each of these seconds after
# the move. Each span includes those before it, so the sum is an upper bound. It takes the place of the share above.
SHAM_SHARES = {0.8: 0.015, 2.2: 0.015, 5.0: 0.015}
# A jet may step in ways that it has not shown yet. Whatever the rate of its steps, the chance that none came in a time
# T and one comes in a further time t is at most t / (e T). So a change that a step could explain is stated only while
# t is at most this share of T. That spends 4.6% at worst, while the shams have seen no step and so spend little.
UNSEEN_STEP_SHARE = 1 / 8
