"""A trial in words, for the terminal, Python and the dashboard alike."""

from msgspec.structs import replace

from beamloop.api.wording.tune_wording import tune_headline, tune_mark, tune_report
from beamloop.api.wording.wording import Headline, Tone, headline, is_of_a_trial, knob_value, setting_text
from beamloop.model.results import Call, Interval, Result
from beamloop.model.trials import Trial, trial_behind

WIDEST_SHOWN = 10.0  # Beyond this factor, a ratio is only said to be beyond it.


def headline_in(trial: Trial | None, result: Result) -> Headline:
    """The trial's own, while it runs and for as long as the epoch lasts that it has left."""
    if trial is None:
        return headline(result)
    is_left = is_of_a_trial(result) and trial_behind(result.cause) == trial.request.id
    is_running = trial.state == "running" and result.epoch >= trial.request.epoch
    return trial_headline(trial) if is_left or is_running else headline(result)


def trial_headline(trial: Trial) -> Headline:
    if trial.tuning:
        return tune_headline(trial, trial.tuning)
    new, old, verdict = setting_text(trial.new), setting_text(trial.old), trial.verdict
    if trial.state == "running":
        return Headline("moving", f"Trying {new}", f"against {old}", of_trial=True)
    kept = {"old": f"; kept {old}", "new": f"; kept {new}"}.get(trial.kept or "", "")
    if _ended_quickly(trial):
        more, less = _more_and_less(trial)
        return Headline(
            "undecided", f"{more} gave more", f"than {less} during this trial{kept}", of_trial=True
        )
    if _was_stopped(trial):
        return Headline(
            "undecided", "Stopped", f"the trial of {new} against {old}{_left_at(trial)}", of_trial=True
        )
    tone: Tone
    match verdict.yield_, verdict.resolution:
        case "better", "worse":
            tone, words, link = "mixed", "gives more, but is less sharp", "than"
        case "worse", "better":
            tone, words, link = "mixed", "is sharper, but gives fewer", "than"
        case ("better" | "worse") as call, _:
            tone, words, link = call, f"is {call}", "than"
        case call, ("better" | "worse") as sharpness:
            tone = sharpness if call == "same" else "undecided"
            words, link = "is sharper" if sharpness == "better" else "is less sharp", "than"
        case "same", _:
            tone, words, link = "same", "is the same", "as"
        case _:
            tone, words, link = "undecided", "is undecided", "against"
    return Headline(tone, f"{new} {words}", f"{link} {old}{kept}", of_trial=True)


def mark_of(trial: Trial | None) -> str:
    """An ended trial's label on the timeline, such as "jet_um 4 was worse; kept 12". Empty while it runs."""
    if trial is None or trial.state == "running":
        return ""
    if trial.tuning:
        return tune_mark(trial)
    new, old = ("/".join(knob_value(each[knob]) for knob in trial.new) for each in (trial.new, trial.old))
    tone = trial_headline(trial).tone
    kept = {"old": f"; kept {old}", "new": "; kept it"}.get(trial.kept or "", "")
    words = f"was {'the same' if tone == 'same' else tone}"
    if _was_stopped(trial):
        words, kept = "was stopped", _left_at(trial)
    if _ended_quickly(trial):
        words = f"gave {'more' if trial.gave_more == 'new' else 'less'} during a quick trial"
    return f"{'/'.join(trial.new)} {new} {words}{kept}"


def with_report(trial: Trial, *, since_left: bool = False) -> Trial:
    """`since_left` says that the knobs have been moved after its end."""
    if trial.tuning:
        return replace(trial, report=tune_report(trial, trial.tuning, since_left))
    verdict, request, words = trial.verdict, trial.request, trial_headline(trial)
    spent = f"{trial.seconds:.0f} of {request.max_seconds:g} s and {trial.moves} of {request.max_moves} moves"
    if trial.state == "running":
        last = f"{trial.reason} It has used {spent}.".lstrip()
    else:
        last = f"{trial.reason} It used {spent}. {_where(trial, since_left)}"
    lines = [
        f"{words.title} {words.detail}",
        *_findings(trial),
        "The figures rest on the sample that is indexed at the beamline." * (verdict.indexer == "hutch"),
        verdict.detail,
        last,
    ]
    return replace(trial, report=tuple(filter(None, lines)))


def _ended_quickly(trial: Trial) -> bool:
    """A quick trial reads no further stay once a setting has given more, whatever then befalls its last move."""
    return trial.request.quick and trial.gave_more is not None


def _was_stopped(trial: Trial) -> bool:
    """Something came in between before there was an answer. So the trial has not chosen where the knobs are."""
    calls = {trial.verdict.yield_, trial.verdict.resolution}
    return trial.ending == "interrupted" and calls == {"undecided"} and not _ended_quickly(trial)


def _left_at(trial: Trial) -> str:
    left = setting_text({knob: it for knob, it in trial.setting.items() if knob in trial.new})
    return f"; left at {left}" * bool(left)


def _more_and_less(trial: Trial) -> tuple[str, str]:
    new, old = setting_text(trial.new), setting_text(trial.old)
    return (new, old) if trial.gave_more == "new" else (old, new)


def _findings(trial: Trial) -> list[str]:
    """What the stays have shown. Once yield has a verdict, it goes without saying which setting gave more."""
    verdict, gave_more = trial.verdict, ""
    if trial.gave_more and trial.measured_ratio and verdict.yield_ == "undecided":
        factor = max(trial.measured_ratio, 1 / trial.measured_ratio)
        gain = f"about {factor - 1:.0%}" if factor < WIDEST_SHOWN else f"over {WIDEST_SHOWN:g} times"
        gave_more = (
            f"During this trial, {_more_and_less(trial)[0]} gave more indexed frames, by {gain}. "
            "It may only have swung, so that is no verdict."
        )
    sharpness = verdict.change.get("resolution")
    if not _ended_quickly(trial):
        yield_ = _metric("Yield", verdict.yield_, verdict.change.get("yield"))
        return [gave_more, yield_, _metric("Resolution in Å", verdict.resolution, sharpness)]
    if sharpness is None:
        return [gave_more]
    change = f"Resolution in Å was about {sharpness.value - 1:+.1%} at {setting_text(trial.new)}"
    return [gave_more, f"{change}, and had no part in the choice."]


def _metric(name: str, call: Call, ratio: Interval | None) -> str:
    if ratio is None:
        return f"{name}: no pair of stays has been measured."
    low, high = min(ratio.low, WIDEST_SHOWN), max(ratio.high, 1 / WIDEST_SHOWN)
    ends = [f"{low - 1:+.1%}" * (low > 1 / WIDEST_SHOWN), f"{high - 1:+.1%}" * (high < WIDEST_SHOWN)]
    if all(ends):
        bound = f"surely between {ends[0]} and {ends[1]}"
    else:
        bound = (
            f"surely above {ends[0]}" if ends[0] else f"surely below {ends[1]}" if ends[1] else "not bounded"
        )
    return f"{name}: {call}. The change is about {ratio.value - 1:+.1%}, and {bound}."


def _where(trial: Trial, since_left: bool) -> str:
    if trial.kept == "unknown":
        return "The cluster cannot tell where the knobs are. Look with `beamloop status` before you go on."
    which = "another setting" if trial.kept == "other" else f"the {trial.kept} setting"
    disagree = {trial.verdict.yield_, trial.verdict.resolution} == {"better", "worse"}
    choice = " Yield and resolution disagree, so the choice is yours." * disagree
    place = f"{which}, in epoch {trial.epoch}: {setting_text(trial.setting)}."
    return (
        f"It left the knobs at {place} They have been moved since."
        if since_left
        else f"The knobs are at {place}{choice}"
    )
