"""A tune in words, for the terminal, Python, the dashboard and the shift report alike."""

from collections.abc import Sequence

from beamloop.api.wording.wording import Headline, knob_value, setting_text
from beamloop.model.results import Result
from beamloop.model.trials import Trial, Tuning, tune_behind


def tune_headline(trial: Trial, tuning: Tuning) -> Headline:
    request, knobs = trial.request, " and ".join(trial.request.tune)
    ranges = " and ".join(f"{knob_value(low)} to {knob_value(high)}" for low, high in request.tune.values())
    if trial.state == "running":
        holds = request.hold and bool(tuning.best)
        verb = "Holding" if holds else "Tuning"
        lost = {"searching": "; the jet is lost, and is searched for", "waiting": "; no jet was found"}
        detail = f"within {ranges}{lost.get(tuning.phase, '') * holds}"
        return Headline("moving", f"{verb} {knobs}", detail, of_trial=True)
    left = setting_text({knob: it for knob, it in trial.setting.items() if knob in request.tune})
    if trial.new and trial.kept == "new":
        return Headline("undecided", f"Tuned to {left}", f"within {ranges}", of_trial=True)
    title = f"No peak found with {knobs}" if trial.ending == "no_peak" else f"Tuning {knobs} has ended"
    where = (
        f"; {'back' if trial.kept == 'old' else 'then' if _was_taken_over(trial) else 'left'} at {left}"
        * bool(left)
    )
    return Headline("undecided", title, f"within {ranges}{where}", of_trial=True)


def tune_mark(trial: Trial) -> str:
    """An ended tune's label on the timeline."""
    knobs = trial.request.tune
    values = "/".join(knob_value(trial.setting.get(knob, "?")) for knob in knobs)
    words = (
        "found no peak; kept"
        if trial.ending == "no_peak"
        else "tuned to"
        if trial.kept == "new"
        else "tune left"
    )
    return f"{'/'.join(knobs)} {words} {values}"


def tune_report(trial: Trial, tuning: Tuning, since_left: bool) -> tuple[str, ...]:
    words = tune_headline(trial, tuning)
    lines = [f"{words.title} {words.detail}"]
    for knob, curve in tuning.curves.items():
        best = float(trial.new.get(knob, curve.best.value))
        low, high = min(curve.best.low, best), max(curve.best.high, best)
        if (low, high) == trial.request.tune[knob]:
            lines.append(f"The best {knob} may be about {knob_value(best)}, but that is not confirmed.")
            continue
        lines.append(
            f"The best {knob} is about {knob_value(best)}, likely {knob_value(low)} to {knob_value(high)}. "
            + (
                "That is at the end of the range, so a wider one may give more."
                if {low, high} & {*trial.request.tune[knob]}
                else f"The yield falls to 60% about {curve.width:g} away."
            )
        )
    lines.append(
        "To find the jet, the tune uses the scattering of the liquid as well as the crystals."
        * tuning.uses_ring
    )
    spent = f"{trial.moves} move{'s' * (trial.moves != 1)} in {trial.seconds:.0f} s"
    if trial.state == "running":
        waits = " It has gone back to the last good setting, and will search again." * (
            tuning.phase == "waiting"
        )
        rests = f" It is not moving for now. {tuning.resting}" * bool(tuning.resting)
        lines.append(f"{trial.reason} It has made {spent}.{waits}{rests}".lstrip())
    elif trial.kept == "unknown":
        lines.append(
            f"{trial.reason} The cluster cannot tell where the knobs are. Look with `beamloop status`."
        )
    else:
        since = " They have been moved since." * since_left
        place = f"{setting_text(trial.setting)}, in epoch {trial.epoch}"
        rested = "the knobs then came to rest" if _was_taken_over(trial) else "left the knobs"
        lines.append(f"{trial.reason} It made {spent}, and {rested} at {place}.{since}")
    return tuple(filter(None, lines))


def _was_taken_over(trial: Trial) -> bool:
    """Whether its last setting may be the doing of whoever ended it."""
    return trial.ending == "interrupted"


def tune_totals(results: Sequence[Result]) -> dict[int, str]:
    """By the last epoch that each tune opened: a sentence on all its epochs among these, which are in order."""
    spans: dict[str, tuple[int, int]] = {}
    for place, result in enumerate(results):
        if tune_id := tune_behind(result.cause):
            spans[tune_id] = spans.get(tune_id, (place, 0))[0], place + 1
    totals = {}
    for first, end in spans.values():
        steady = [it for it in results[first:end] if it.kind == "steady"]
        frames, indexed = (
            sum(it.edge.coverage.included for it in steady),
            sum(it.remote.indexed for it in steady),
        )
        totals[results[end - 1].epoch] = (
            f"Epochs {results[first].epoch} to {results[end - 1].epoch} are one tune: "
            f"{frames:,} frames in {len(steady)} stays, {indexed:,} of them indexed."
        )
    return totals
