"""The ratio of each metric between two moments, and the standard of proof for calling it."""

from msgspec.structs import replace

from beamloop.verdicts.counts.dropouts import PER_FRAME, allowing_for
from beamloop.verdicts.counts.loss import suspect_share
from beamloop.verdicts.counts.screened import allowing_for_screening
from beamloop.verdicts.counts.strata import Bias, Profile, bias_between
from beamloop.verdicts.estimate import Estimate, Standard
from beamloop.verdicts.jet.levels import Levels
from beamloop.verdicts.risk import ODDS, YIELD_ODDS_AFTER_A_FACTOR

STANDARDS = {
    "hit_rate": Standard(ODDS["hit_rate"], effect=0.7, aim="moves"),
    "index_rate": Standard(ODDS["index_rate"], effect=0.7, aim="moves"),
    "yield": Standard(ODDS["yield"], effect=0.7, aim="moves"),
    "resolution": Standard(ODDS["resolution"], effect=0.15, higher_is_better=False),
}
YIELD_AFTER_A_FACTOR = Standard(YIELD_ODDS_AFTER_A_FACTOR, effect=0.7, aim="moves")
# A wait that is shorter than the default gives a disturbed jet more chances to fake a change.
HIT_RATE_AFTER_A_SHORT_WAIT = Standard(ODDS["hit_rate"], effect=0.7, aim="large moves")

# Swapping a share of the crystals for any others moves their median by about this many spreads, times that share.
MEDIAN_SHIFT = 1.25


def ratios_between(new: Levels, old: Levels, profile: Profile) -> dict[str, Estimate]:
    """New over old, for each metric that both have, as if the same kinds of frame had arrived in both."""
    if not (new.estimates and old.estimates):
        return {}
    missing = sum(each.delivery.blocked + each.delivery.scattered for each in (new, old))
    hits = bias_between(new.mixes[0], old.mixes[0], profile, missing, of_indexing=False)
    indexing = Bias()
    if len(new.mixes) == len(old.mixes) == 2:
        indexing = bias_between(new.mixes[1], old.mixes[1], profile, missing, of_indexing=True)
    biases = {"hit_rate": [hits], "index_rate": [indexing], "yield": [hits, indexing], "resolution": []}
    new_suspect, old_suspect = (
        suspect_share(new.delivery, old.delivery),
        suspect_share(old.delivery, new.delivery),
    )
    ratios = {}
    for metric in STANDARDS:
        if metric in new.estimates and metric in old.estimates:
            reference = old.estimates[metric].with_scattered_share(old_suspect).inverse()
            ratio = (
                new.estimates[metric].with_scattered_share(new_suspect).times(replace(reference, reducible=0))
            )
            for bias in biases[metric]:
                ratio = replace(ratio, log_value=ratio.log_value - bias.log_factor).widened(
                    variance=bias.variance
                )
            if metric in PER_FRAME:
                ratio = allowing_for(ratio, new.dropouts, old.dropouts)
            ratios[metric] = ratio
    if "resolution" in ratios and (unlike := min(hits.unlike + indexing.unlike, 0.9)):
        # Richer pulses may give sharper patterns too, and resolutions are not kept by stratum.
        spread = max(new.resolution_spread, old.resolution_spread)
        ratios["resolution"] = ratios["resolution"].widened(MEDIAN_SHIFT * spread * unlike / (1 - unlike))
    if new.recovered.screened or old.recovered.screened:
        return allowing_for_screening(ratios, new.screening_factor(), old.screening_factor())
    return ratios
