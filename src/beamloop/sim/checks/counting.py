"""Promise 2: each frame is counted exactly once, and only under the epoch in force when it was captured."""

import math
from collections.abc import Iterator

import numpy as np

from beamloop.model.records import Status, Table
from beamloop.sim.checks.check import Check, breaches
from beamloop.sim.checks.record import Json, Record
from beamloop.sim.scenario import KNOBS, Scenario

MAX_SETTLED_IN_TRANSITION_S = 0.15
_POSITION_TOLERANCE = 0.01
_RECOVERY_S = 5.0
_CRYSTAL_MARGIN = 0.03


def check_counting(scenario: Scenario, record: Record) -> Iterator[Check]:
    epochs = f"{len(record.final)} epochs, {len(record.truth)} frames"
    yield breaches("Promise 2: every frame lies in exactly one epoch", _gaps(record), epochs)
    yield breaches(
        "Promise 2: a steady epoch holds only frames of its setting", _mixed(scenario, record), epochs
    )
    yield breaches(
        "Promise 2: final counts equal a recount",
        (breach for result in record.final for breach in _miscounts(scenario, record, result)),
        epochs,
    )
    yield breaches(
        "Final results say which hits have their pixels",
        (breach for result in record.final for breach in _miscounted_pixels(scenario, record, result)),
        epochs,
    )
    if scenario.tags.names:
        yield breaches(
            "Promise 2: each tag's counts equal a recount, and add up to the epoch's",
            (breach for result in record.final for breach in _miscounted_tags(scenario, record, result)),
            epochs,
        )
    yield breaches("Promise 2: no result runs ahead of the detector or moves a boundary", _premature(record))
    yield breaches(
        "Transitions take in at most 150 ms of settled frames", _long_transitions(scenario, record)
    )


def _gaps(record: Record) -> Iterator[str]:
    if [result["epoch"] for result in record.final] != list(range(len(record.final))):
        yield "the epochs are not numbered without gaps"
    owners = np.zeros(len(record.truth), int)
    for result in record.final:
        owners[record.span(result)] += 1
    for row in np.flatnonzero((owners != 1) & ~_unknowable(record)):
        yield f"frame {record.truth['run'][row]}/{record.truth['frame'][row]} is in {owners[row]} epochs"


def _unknowable(record: Record) -> np.ndarray:
    """The frames at the end of a series that the counter forgot, if they were never sent. Nothing tells of them.

    The series' last epoch must then give no fraction, which is how it says that its length is not known.
    """
    truth, unknowable = record.truth, np.zeros(len(record.truth), bool)
    last_epochs = {it["run"]: it for it in sorted(record.final, key=lambda it: it["first_frame"])}
    for forgot_t in (fault["until_t"] for fault in record.faults if fault["kind"] == "forget"):
        for run, last in last_epochs.items():
            own = truth["run"] == run
            has_no_length = last["end_frame"] is not None and last["edge"]["coverage"]["fraction"] is None
            if has_no_length and (truth["t"][own] <= forgot_t).all():
                unknowable |= own & (truth["frame"] >= last["end_frame"]) & ~truth["sent"]
    return unknowable


def _mixed(scenario: Scenario, record: Record) -> Iterator[str]:
    for result in record.final:
        if result["kind"] == "steady" and record.skipped(result):
            yield f"epoch {result['epoch']} holds a leap of the counter"
    tuned = {move["setting"]: move["knobs"] for move in reversed(record.moves)}
    for epoch, place in record.setting_of.items():
        result = next(result for result in record.final if result["epoch"] == epoch)
        settings = record.truth["setting"][record.span(result)]
        if place < 0 or (settings != place).any():
            yield f"epoch {epoch} holds frames of settings {np.unique(settings).tolist()}"
            continue
        if place >= len(scenario.setting):  # A tune made this move.
            for knob in KNOBS:
                said, true = result["setting"].get(knob, math.nan), tuned[place][knob]
                if not math.isclose(said, true, abs_tol=_POSITION_TOLERANCE):
                    yield f"epoch {epoch} says {knob} = {said}, but it was {true}"
            continue
        setting = scenario.setting[place]
        position = setting.value if setting.stalls_at is None else setting.stalls_at
        if setting.knob in KNOBS and isinstance(position, int | float) and not setting.relative:
            said = result["setting"].get(setting.knob, math.nan)
            if not math.isclose(said, position, abs_tol=_POSITION_TOLERANCE):
                yield f"epoch {epoch} says {setting.knob} = {said}, but it was {position}"


def _miscounts(scenario: Scenario, record: Record, result: Json) -> Iterator[str]:
    span, edge, remote = record.span(result), result["edge"], result["remote"]
    truth, stored = record.truth[span], record.stored[span]
    twice, once = stored[stored["row_copies"] >= 2], stored[stored["row_copies"] >= 1]
    beyond = any(fault.beyond_promise for fault in scenario.fault)

    def between(column: str, value: int) -> tuple[float, float]:
        least, most = (int((rows[column] == value).sum()) for rows in (twice, once))
        return least, math.inf if beyond else most

    def during(*kinds: str) -> Table:
        spans = ((it.at_s <= truth["t"]) & (truth["t"] < it.until_s) for it in scenario.events(*kinds))
        return np.asarray(sum(spans, np.zeros(len(truth))) > 0)

    # Frames that only ice, salt, a streak or hot pixels lit up may be kept as hits. The count must be of crystals.
    kept, lit = stored["hit"] == 1, during("ice", "salt", "streak", "hot_pixels")
    counts = kept & ~(lit & (truth["crystals"] == 0))
    fewest, all_kept = (int((counts & (stored["row_copies"] >= copies)).sum()) for copies in (2, 1))
    # Spots of ice and salt can lie where a crystal's might, so only those two are screened with a margin.
    doubtful = during("ice", "salt")
    margin = 2 + _CRYSTAL_MARGIN * int((counts & doubtful).sum()) if doubtful.any() else 0
    indexed = between("outcome", Status.INDEXED)
    numbers = len(truth) + record.skipped(result)
    wanted: dict[str, tuple[int, tuple[float, float]]] = {
        "captured": (edge["coverage"]["captured"], (numbers, numbers)),
        "included": (edge["coverage"]["included"], (len(twice), len(truth) if beyond else len(once))),
        "included + missing": (edge["coverage"]["included"] + edge["missing"], (numbers, numbers)),
        "hits": (edge["hits"], (fewest - margin, math.inf if beyond else all_kept + margin)),
        "indexed": (
            remote["indexed"],
            (0, indexed[1]) if result["state"] != "final" else indexed,
        ),
    }
    if lit.any():
        crystals = int((truth["crystals"][stored["row_copies"] >= 1] > 0).sum())
        slack = 2 + _CRYSTAL_MARGIN * crystals
        wanted["hits, by the true crystals,"] = edge["hits"], (crystals - slack, crystals + slack)
    for name, (said, (least, most)) in wanted.items():
        if not least <= said <= most:
            yield f"epoch {result['epoch']} says {name} = {said}, but it is {least}" + f" to {most}" * (
                least != most
            )


def _miscounted_pixels(scenario: Scenario, record: Record, result: Json) -> Iterator[str]:
    """Screening takes some stored hits for none, so the store gives upper limits. The counts must also add up."""
    stored, edge, said = record.stored[record.span(result)], result["edge"], f"epoch {result['epoch']} says"
    copies, pixels = stored["copies"][stored["hit"] > 0], edge["pixels"]
    if sum(pixels.values()) != edge["hits"] or (result["state"] == "final" and pixels["pending"]):
        yield f"{said} that it is {result['state']}, with {edge['hits']} hits and the pixels {pixels}"
    if any(fault.beyond_promise for fault in scenario.fault):
        return
    if pixels["two"] > (twice := int((copies >= 2).sum())):
        yield f"{said} that {pixels['two']} hits have two copies of their pixels, but {twice} have"
    if pixels["two"] + pixels["one"] > (once := int((copies >= 1).sum())):
        yield f"{said} that {pixels['two'] + pixels['one']} hits have a copy of their pixels, but {once} have"
    if pixels["lost"] > len(copies) - once:
        yield f"{said} that {pixels['lost']} hits have lost their pixels, but {len(copies) - once} have"


def _miscounted_tags(scenario: Scenario, record: Record, result: Json) -> Iterator[str]:
    """The epoch's own counts are checked apart. If they hold, no tag can have too few unless another has too many."""
    span, tags = record.span(result), {tag["name"]: tag for tag in result["tags"]}
    if list(tags) != list(scenario.tags.names):
        yield f"epoch {result['epoch']} has the tags {list(tags)}"
        return
    stored, beyond = record.stored[span], any(fault.beyond_promise for fault in scenario.fault)
    held = stored["row_copies"] >= 1
    for name, whole, counts in (
        ("included", result["edge"]["coverage"]["included"], held),
        ("hits", result["edge"]["hits"], held & (stored["hit"] > 0)),
        ("indexed", result["remote"]["indexed"], held & (stored["outcome"] == Status.INDEXED)),
    ):
        if (total := sum(tag[name] for tag in tags.values())) != whole:
            yield f"epoch {result['epoch']} says {name} = {whole}, and its tags add up to {total}"
        most = np.bincount(record.truth["tag"][span][counts], minlength=len(tags))
        for tag, limit in zip(tags.values(), most.tolist(), strict=True):
            if tag[name] > limit and not beyond:
                yield f"epoch {result['epoch']} says {name} = {tag[name]} for {tag['name']}, but it is {limit}"


def _premature(record: Record) -> Iterator[str]:
    final = {result["epoch"]: result for result in record.final}
    times = {epoch: record.times[record.span(result)] for epoch, result in final.items()}
    for line in record.results:
        result = line["result"]
        epoch, said = result["epoch"], f"at {line['t']:.2f} s, epoch {result['epoch']}"
        if epoch not in final:
            yield f"{said} was shown, and later vanished"
            continue
        fixed = ["run", "first_frame", "kind"] + ["end_frame"] * (result["end_frame"] is not None)
        if changed := [name for name in fixed if result[name] != final[epoch][name]]:
            yield f"{said} had another {changed[0]} than at the end"
        # A counter may lead the end of an exposure, or the readout of a pulse train, by a little.
        existing = np.searchsorted(times[epoch], line["t"] + 0.1, "right") + record.skipped(final[epoch])
        if result["kind"] == "transition":  # It takes the numbers that a counter has gained.
            existing += sum(frames for t, until_t, frames in record.gains if t <= line["t"] < until_t)
        if (captured := result["edge"]["coverage"]["captured"]) > existing:
            yield f"{said} claimed {captured} captured frames of {existing}"


def _long_transitions(scenario: Scenario, record: Record) -> Iterator[str]:
    """Faults may cost time, and so does a sample's lag, which is declared for the knob and not for one move."""
    instrument, lag_s = scenario.instrument, max(setting.lag_s for setting in scenario.setting)
    allowed_s = (
        MAX_SETTLED_IN_TRANSITION_S + 2 * (instrument.readback_lag_s + instrument.counter_lag_s) + lag_s
    )
    if train := scenario.detector.train:
        allowed_s += 1 / train.hz
    for result in record.final[1:-1]:
        frames = record.truth[record.span(result)]
        if result["kind"] != "transition" or not (frames["setting"] < 0).any():
            continue
        settled_s = (frames["setting"] >= 0).sum() / scenario.detector.rate_hz
        stalled = any(
            setting.stalls_at is not None
            for setting in scenario.setting
            if frames["t"][0] - 1 <= setting.at_s <= frames["t"][-1]
        )
        if (
            settled_s > allowed_s
            and not stalled
            and not record.faulty(frames["t"][0] - _RECOVERY_S, frames["t"][-1])
        ):
            yield f"epoch {result['epoch']} holds {settled_s:.3f} s of them"
