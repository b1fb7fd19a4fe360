"""Where the 5% goes. A move gets a verdict and a quick statement, and each may be wrong for `ALLOWED` of all moves.

journal/one-model-for-verdicts.md has the measurements behind these numbers.
"""

ALLOWED = 0.05

# A metric is called once the slices are this many times likelier with a change than without. On a jet that is like one
# of the filters', the chance of a false call is then under 1 / odds, however often anyone looks. It is in fact three to
# five times smaller, since only a change near the edge of what can be seen can be faked. The odds are set by that
# measured chance. The hit rate comes first, and yield mostly errs together with it.
ODDS = {"hit_rate": 6.0, "index_rate": 60.0, "yield": 90.0, "resolution": 60.0}
# Once one of its two factors has been called, the move has an effect or the verdict is false already.
YIELD_ODDS_AFTER_A_FACTOR = 3.0
# The quick statement fears no upset and no unseen step, so its odds are this much higher.
QUICK_STRICTNESS = 1.4
# All tags together, until the verdict on all frames or a changed contrast shows that the move had an effect.
TAGS_SHARE = 0.00125
# A step of the jet during a move fakes a large change at once, so it gets no such discount, and is feared this much
# more than it is expected.
STEP_FEAR = 4.0
UNSHOWN_STEPS = 0.6  # For that fear, a shift counts as having had this many more steps than it has shown.
# What the jet did unwatched during a long move is drawn once, so a plain bound on it is valid too.
GAP_RISK = 0.015
# That a step of the jet is taken for the end of an upset, until the shift's moves have shown such ends.
FIRST_UPSET_RISK = 0.0075
# A jet may step in ways that it has not shown yet. Whatever the rate of its steps, the chance that none came in a time
# T and one comes in a further time t is at most t / (e T). The quick statement has no wait in which to see more of the
# jet. So it states a change that a step could explain only if the move took at most this share of T.
UNSEEN_STEP_SHARE = 1 / 8

# On a jet that is like none of the filters', the errors widen until only this share of the sham moves lie further out
# than these deviations. On any other jet about as many do without widening.
SHAM_SHARE = 0.025
SHAM_DEVIATIONS = {"hit_rate": 3.1, "index_rate": 3.8, "yield": 3.3}

# A measured wait may use this much of the 5%. One that rests on fewer moves is not believed.
MOST_WAIT_RISK = 0.025


def early_strictness(age_s: float) -> float:
    """The factor on the odds in a stay of this age.

    Each doubling of a stay's age is a new chance of a false call. Large changes hardly notice higher odds in the first
    seconds, and small ones are not seen by then. So most of the 5% is kept for the later looks.
    """
    return 1 + 6 / (1 + (age_s / 2) ** 2)
