"""A trial in words, for the terminal, Python and the dashboard alike."""

from msgspec.structs import replace

from beamloop.api.wording import setting_text
from beamloop.model.results import Call, Interval
from beamloop.model.trials import Trial

WIDEST_SHOWN = 10.0  # A ratio that may be beyond this factor is not bounded in any useful way.


def with_report(trial: Trial) -> Trial:
    verdict, request = trial.verdict, trial.request
    question = f"{setting_text(trial.new)} against {setting_text(trial.old)}"
    spent = f"{trial.seconds:.0f} of {request.max_seconds:g} s and {trial.moves} of {request.max_moves} moves"
    called = verdict.yield_ != "undecided" or verdict.resolution in ("better", "worse")
    if trial.state == "running":
        first, last = f"Trying {question}", f"{trial.reason} It has used {spent}.".lstrip()
    else:
        answer = verdict.headline.replace("still open", "undecided") if called else "Undecided"
        first, last = f"{answer} ({question})", f"{trial.reason} It used {spent}. {_where(trial)}"
    lines = [
        first,
        _metric("Yield", verdict.yield_, verdict.change.get("yield")),
        _metric("Resolution in Å", verdict.resolution, verdict.change.get("resolution")),
        "Both rest on the sample that is indexed at the hutch." * (verdict.indexer == "hutch"),
        verdict.detail,
        last,
    ]
    return replace(trial, report=tuple(filter(None, lines)))


def _metric(name: str, call: Call, ratio: Interval | None) -> str:
    if ratio is None:
        return f"{name}: no pair of stays has been measured."
    ends = [
        f"{end - 1:+.1%}" if 1 / WIDEST_SHOWN < end < WIDEST_SHOWN else "" for end in (ratio.low, ratio.high)
    ]
    if all(ends):
        bound = f"surely between {ends[0]} and {ends[1]}"
    else:
        bound = (
            f"surely above {ends[0]}" if ends[0] else f"surely below {ends[1]}" if ends[1] else "not bounded"
        )
    return f"{name}: {call}. The change is about {ratio.value - 1:+.1%}, and {bound}."


def _where(trial: Trial) -> str:
    if trial.kept == "unknown":
        return "The cluster cannot tell where the knobs are. Look with `beamloop status` before you go on."
    which = "another setting" if trial.kept == "other" else f"the {trial.kept} setting"
    disagree = {trial.verdict.yield_, trial.verdict.resolution} == {"better", "worse"}
    choice = " Yield and resolution disagree, so the choice is yours." * disagree
    return f"The knobs are at {which}, in epoch {trial.epoch}: {setting_text(trial.setting)}.{choice}"
