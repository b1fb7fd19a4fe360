"""Whether each setting was carried out, and each extra command had the outcome that the scenario names."""

from collections.abc import Iterator, Sequence

from beamloop.sim.checks.check import Check, breaches, not_run
from beamloop.sim.record import Moved, Tried
from beamloop.sim.scenario import ExtraCommand, Scenario, Setting

_USUAL_OUTCOME = {
    "race": "one_wins",
    "retry": "original_reply",
    "reordered": "first_wins",
    "delayed": None,
}


def check_outcomes(scenario: Scenario, tries: Sequence[Tried], moves: Sequence[Moved]) -> Iterator[Check]:
    due = [(place, s) for place, s in enumerate(scenario.setting) if place and s.at_s < scenario.duration_s]
    if due:
        yield breaches(
            "Every setting was carried out", _left_out(scenario, due, moves), f"{len(due)} settings"
        )
    decided = [line for line in tries if _status(line) in ("accepted", "rejected", "refused")]
    for place, command in enumerate(scenario.command):
        outcome = command.outcome or _USUAL_OUTCOME.get(command.kind, "rejected")
        name = f"The {command.kind} command at {command.at_s:g} s: {outcome or 'any outcome'}"
        own = [line for line in decided if line.command == place]
        if not any(line.command == place for line in tries):
            yield not_run(name, "it was never sent")
        else:
            yield breaches(name, _breaches(command, outcome, own, decided), ", ".join(map(_status, own)))


def _left_out(
    scenario: Scenario, due: Sequence[tuple[int, Setting]], moves: Sequence[Moved]
) -> Iterator[str]:
    """A move that is held up until the last frame has been taken shows nothing of its setting."""
    end_s = scenario.duration_s
    for place, setting in due:
        settled_t = min((move.settled_t for move in moves if move.setting == place), default=None)
        if settled_t is None:
            yield f"{setting.id} never took effect"
        elif setting.at_s + setting.move_s + setting.lag_s < end_s <= settled_t:
            yield f"{setting.id} took effect at {settled_t:.2f} s, after the last frame"


def _status(line: Tried) -> str:
    """A request that is not even a command is refused without a status."""
    return "unknown" if line.reply is None else str(line.reply.get("status", "refused"))


def _breaches(
    command: ExtraCommand, outcome: str | None, own: Sequence[Tried], decided: Sequence[Tried]
) -> Iterator[str]:
    if not own:
        yield "it was never decided"
        return
    request = own[0].request
    winners = {line.request["id"] for line in decided if _is_winner(line, request["epoch"])}
    if outcome in ("rejected", "first_wins") and any(_status(line) == "accepted" for line in own):
        yield "it was accepted"
    if outcome == "one_wins" and len(winners) != 1:
        yield f"{len(winners)} commands won: {', '.join(sorted(winners))}"
    if outcome == "first_wins" and winners != {request.get("after", command.of)}:
        yield f"the winners are: {', '.join(sorted(winners)) or 'none'}"
    if outcome in ("original_reply", "original_or_expired"):
        originals = [
            line for line in decided if line.setting is not None and line.request["id"] == request["id"]
        ]
        for line in own:
            expired = outcome == "original_or_expired" and _status(line) == "rejected"
            if not expired and _decision(line) != _decision((originals or own)[0]):
                yield f"it got {line.reply}, and the original {(originals or own)[0].reply}"


def _is_winner(line: Tried, epoch: int) -> bool:
    return _status(line) == "accepted" and line.request["epoch"] == epoch


def _decision(line: Tried) -> tuple[str, int | None]:
    return _status(line), (line.reply or {}).get("order")
