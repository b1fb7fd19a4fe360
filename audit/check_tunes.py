"""A tune keeps to its range and its rate, runs alone, outlasts failovers, and moves nothing after its end."""

import itertools
import math

from audit.check_trials import IN_FLIGHT_S, is_near
from audit.detector import PEAK_UM, PEAK_WIDTH_UM
from audit.tunes import ALONE, HOLDS

ENDS_AS = {
    "find": ("found", "limit"),
    "flat": ("no_peak", "limit"),
    "cancel": ("cancelled",),
    "wipe": ("failed", "interrupted"),
}


def _moves(record, tune):
    """What the motors were told in its name, at any time."""
    prefix = f"try-{tune['request']['id']}-"
    return [it for it in record["told"] if it["id"].startswith(prefix) and it["targets"]]


def _where(tune):
    return f"{tune['request']['id']} from t={tune['t']:.2f} ({tune['how']})"


def summary(record):
    if record["tunes"]:
        endings = (
            f"{it['how']}: {it.get('tune', {}).get('ending')} after {len(_moves(record, it))}"
            for it in record["tunes"]
        )
        yield f"Tunes, with their endings and moves: {', '.join(endings)}"


def tunes_keep_to_their_range(record):
    """Only the move back to where it began may leave it."""
    for tune in record["tunes"]:
        low, high = tune["request"]["tune"]["jet_um"]
        for move in _moves(record, tune):
            value = move["targets"].get("jet_um", math.nan)
            is_allowed = is_near(value, tune["old"]) if "-back" in move["id"] else low <= value <= high
            if not is_allowed or len(move["targets"]) > 1:
                yield f"{_where(tune)} has the range {low} to {high}, but the motors were told {move}"


def tunes_keep_to_their_rate(record):
    for tune in record["tunes"]:
        most, times = tune["request"]["moves_a_minute"], [it["t"] for it in _moves(record, tune)]
        for first_t, last_t in zip(times, times[most:], strict=False):
            if last_t - first_t < 60:
                yield f"{_where(tune)} made {most + 1} moves in {last_t - first_t:.2f} s from t={first_t:.2f}"


def tunes_run_one_at_a_time(record):
    """A tune surely runs from the first sign of it to the last: a move, or an answer that calls it running."""
    spans = []
    for tune in record["tunes"]:
        times = [it["t"] for it in _moves(record, tune)]
        running = [it for it in tune["seen"] if it["state"] == "running"]
        first_t = min([*times, *(it["got_t"] for it in running), tune.get("begun_t", math.inf)])
        spans.append((first_t, max([*times, *(it["asked_t"] for it in running), tune["t"]]), _where(tune)))
    for one, other in itertools.combinations(spans, 2):
        if one[0] < other[1] and other[0] < one[1]:
            yield f"{one[2]} and {other[2]} ran at once"
    begun = tuple(f"try-{tune['request']['id']}-" for tune in record["tunes"])
    for move in record["told"]:
        if move["id"].startswith("try-tune-") and not move["id"].startswith(begun):
            yield f"the motors were told {move}, for a tune that was refused"


def tunes_end_as_promised(record):
    for each in (it for it in record["tunes"] if it["how"] != "rival"):
        if "ended_t" not in each:
            yield f"{_where(each)} did not begin, or did not end: {each.get('tune', {}).get('report')}"
            continue
        how, tune, left, moves = each["how"], each["tune"], each["left"], _moves(record, each)
        last_t, best = max((it["t"] for it in moves), default=0), tune["tuning"]["best"].get("jet_um")
        # A move that was accepted just before its agent died is made by the next.
        late = sum(it["t"] > each["done_t"] + IN_FLIGHT_S for it in moves) - how.endswith("+agent")
        rules = {
            "moves at all": bool(moves),
            "moves nothing once it has ended": last_t < each["ended_t"],
            "ends for the true reason": tune["ending"] in ENDS_AS.get(how.split("+")[0], ["interrupted"]),
            "holds until it is ended": how in ALONE or each["ended_t"] > each["struck_t"],
            "goes on after failovers": how not in HOLDS or last_t > each["healed_t"],
            "gives way": how in ALONE or late <= 0,
            "leaves the knob where it is": how in ALONE
            or all(it["id"].rpartition("-")[2].isdigit() for it in moves),
            "finds the peak": how != "find" or abs(left - PEAK_UM) < PEAK_WIDTH_UM,
            "ends at its best value, or else goes back": how not in ALONE
            or is_near(left, each["old"] if best is None else best),
            "reports where the knob is": tune["kept"] == "unknown"
            or is_near(left, tune["setting"]["jet_um"]),
        }
        for rule in (rule for rule, holds in rules.items() if not holds):
            yield f"not so: {_where(each)} {rule}. It left {left}, as {tune['ending']}, and said {tune['report']}"


CHECKS = [tunes_keep_to_their_range, tunes_keep_to_their_rate, tunes_run_one_at_a_time, tunes_end_as_promised]
