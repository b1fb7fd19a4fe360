"""Whether each tune of a drill began, kept to its range and its rate, went on while it should, and stopped."""

import math
from collections.abc import Iterator

from beamloop.model.trials import DEFAULT_MOVES_A_MINUTE, tune_behind
from beamloop.sim.checks.check import Check, breaches, not_run
from beamloop.sim.checks.record import Json, Record
from beamloop.sim.scenario import Scenario, Tune

NOTICED_WITHIN_S = 0.5  # A move that was on its way may follow a turn by hand, beyond the readback's lag.


def check_tunes(scenario: Scenario, record: Record) -> Iterator[Check]:
    for place, tune in enumerate(scenario.tune):
        name, lines = f"The tune at {tune.at_s:g} s", [line for line in record.tunes if line["tune"] == place]
        if not lines:
            yield not_run(f"{name} began", "it was never asked for")
            continue
        seen = {line["state"]: line for line in lines}
        yield breaches(f"{name} began", [lines[-1]["words"] or "it had no answer"] * ("running" not in seen))
        ids = {line["id"] for line in lines}
        moves = [it for it in record.actuations if it["set"] and tune_behind(it["command"]) in ids]
        yield breaches(
            f"{name} kept to its range and rate",
            _excesses(scenario, record, tune, moves),
            f"{len(moves)} moves",
        )
        if "running" in seen:
            yield breaches(
                f"{name} ran until it had a reason to end, and no longer",
                _wrong_end(scenario, record, seen, moves),
            )


def tuned_share(scenario: Scenario, record: Record) -> dict[str, float]:
    """From the first tune on: the hits in settled frames, as a share of those with the jet always in the beam."""
    if not scenario.tune or not any(sample.jet_width_um for sample in scenario.samples()):
        return {}
    truth = record.truth
    frames = truth[(truth["t"] >= min(it.at_s for it in scenario.tune)) & truth["beam"] & truth["jet"]]
    return (
        {"tuned_share": float((frames["overlap"] * (frames["setting"] >= 0)).mean())} if len(frames) else {}
    )


def _excesses(scenario: Scenario, record: Record, tune: Tune, moves: list[Json]) -> Iterator[str]:
    earlier = [it["knobs"] for it in record.moves if moves and it["t"] < moves[0]["t"]]
    start = (earlier or [scenario.instrument.knobs()])[-1][tune.knob]
    for move in moves:
        value = move["set"].get(tune.knob, math.nan)
        goes_back = move is moves[-1] and math.isclose(value, start, abs_tol=0.001)
        if len(move["set"]) > 1 or not (tune.range[0] <= value <= tune.range[1] or goes_back):
            yield f"{move['command']} set {move['set']}"
    for first, last in zip(moves, moves[DEFAULT_MOVES_A_MINUTE:], strict=False):
        if last["t"] - first["t"] < 60:
            yield f"{DEFAULT_MOVES_A_MINUTE + 1} moves came within a minute of {first['t']:.1f} s"


def _wrong_end(scenario: Scenario, record: Record, seen: dict[str, Json], moves: list[Json]) -> Iterator[str]:
    began_t, ended = seen["running"]["t"], seen.get("ended")
    earlier = {line["request"]["id"] for line in record.commands if line["sent_t"] <= began_t}
    commands = [line for line in record.commands if line["request"]["id"] not in earlier]
    hands = [it.at_s for it in scenario.setting if it.by == "hand" and it.at_s > began_t]
    ends_t = [at_s + scenario.instrument.readback_lag_s + NOTICED_WITHIN_S for at_s in hands]
    for line in commands:
        status = (line["reply"] or {}).get("status")
        later = [move["t"] for move in moves if move["t"] > (line["reply_t"] or math.inf)]
        # A command may be rejected because a move of the tune has just been accepted. That one is still made.
        ends_t += [line["reply_t"]] if status == "accepted" else later[:1] if status == "rejected" else []
    end_t = min([*ends_t, ended["t"] if ended else math.inf])
    yield from (f"{it['command']} moved at {it['t']:.2f} s, after the end" for it in moves if it["t"] > end_t)
    if ended and ended["ending"] not in ("found", "no_peak", "limit") and ended["t"] < scenario.duration_s:
        causes_t = [
            *hands,
            *(line["sent_t"] for line in record.commands if line["sent_t"] > seen["asked"]["t"]),
        ]
        loses_store = any(
            it["kind"] in ("wipe", "rollback") and it["target"].startswith("role:") for it in record.faults
        )
        if min(causes_t, default=math.inf) > ended["t"] and not loses_store:
            yield f"it ended at {ended['t']:.1f} s: {ended['words']}"
