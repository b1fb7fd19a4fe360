"""Starts trials and tunes on request, takes over those whose process has died, and gives their routes."""

import asyncio
import logging
import math
from collections.abc import Iterable
from contextlib import suppress
from typing import Annotated, NoReturn

from fastapi import HTTPException, Path, Request, Response
from msgspec.structs import replace

from beamloop.api.agent_record import AgentRecord, read_head
from beamloop.api.guard import decoded_body
from beamloop.api.routes import ANOTHER_EXPERIMENT
from beamloop.api.schema import Routes, as_json
from beamloop.api.services import Services
from beamloop.api.trials.lost_trial import LOST, lost_trial
from beamloop.api.trials.trial_runner import TrialRunner
from beamloop.api.trials.trial_store import EndRequest
from beamloop.api.trials.trial_turns import Turns
from beamloop.api.trials.tuner import Tuner
from beamloop.api.wording.trial_wording import with_report
from beamloop.api.wording.wording import setting_text
from beamloop.config.cluster import Cluster
from beamloop.config.instrument import REDUCTION_KNOBS, same_position
from beamloop.control.agent import rules
from beamloop.control.agent.trial_lock import cancelling_stop
from beamloop.control.epoch_map import epoch_key
from beamloop.control.reasons import Rejected, code_of
from beamloop.errors import InputError, Unreachable
from beamloop.model.commands import Command
from beamloop.model.results import Result, Verdict
from beamloop.model.trials import BEGIN, ID_PATTERN, TUNE_PREFIX, Trial, TrialRequest, Tuning, command_id

log = logging.getLogger(__name__)

OWNER_SILENCE_S = 4.0
LOOK_EVERY_S = 0.5
SEEK_LOST_EVERY_S = 2.0
COUNTED_WITHIN_S = 2.0  # Results that gain no frame for so long show that no trial could be judged.
HOLD_S = 0.25  # A client asks again at once, so it needs no timer, which a browser slows in a hidden tab.
MAX_REASON_CHARS = 1000
MAX_TUNED_KNOBS = 2
LEAST_POSITIONS = 10  # That a knob can tell apart within the range of a tune.

TrialId = Annotated[str, Path(pattern=ID_PATTERN)]


class Trials:
    """The trials that this API process runs."""

    def __init__(self, services: Services) -> None:
        self._services, self._store = services, services.trial_store
        self._begun: asyncio.Queue[TrialRunner] = asyncio.Queue()  # The store lets only one begin at a time.
        self._sought_s = -math.inf

    async def run(self) -> NoReturn:
        while True:
            runner = None
            with suppress(TimeoutError):
                async with asyncio.timeout(LOOK_EVERY_S):
                    runner = await self._begun.get()
            with suppress(Unreachable):
                runner = runner or await self._abandoned() or await self._lost()
            if runner:
                await runner.run()

    async def start(self, request: TrialRequest) -> Trial:
        """Asking again with the same id gives the same trial, or the same refusal."""
        async with self._store.turn_to_begin():
            return await self._start(request)

    async def _start(self, request: TrialRequest) -> Trial:
        if (known := await self._store.read(request.id)) is None:
            if first := await self._store.refusal(request):
                reason = f"{first} That was the first answer to this request. Ask with a new id."
                raise Rejected(first.code, reason)
            try:
                return await self._begin(request)
            except InputError as error:
                await self._store.refuse(request, code_of(error), str(error)[:MAX_REASON_CHARS])
                if (known := await self._store.read(request.id)) is None:  # Or a copy of it has just begun.
                    raise
        if known.request != request:
            raise InputError(f"The id {request.id!r} was used for another trial. Choose a new id.")
        return known

    async def _begin(self, request: TrialRequest) -> Trial:
        """The trial lock comes first, so that any command ends a trial that anybody has seen.

        This process may pause, and lose its turn. So it gets no trial lock if a stop or another trial has come
        meanwhile.
        """
        decisions = (await read_head(self._services.store)).decisions
        if request.decisions is not None:
            decisions = min(decisions, request.decisions)
        if running := await self._store.running():
            raise InputError(_busy(running))
        services, host = self._services, self._services.host
        epochs = await services.feed.epochs()
        current = await self._next_counted(first := epochs[max(epochs)], request.epoch)
        trial = planned(request, current, services.cluster, counting=_is_counting(first, current))
        _require_cell(trial, (epochs[number] for number in sorted(epochs, reverse=True)))
        marker = Command(command_id(request.id, BEGIN), request.epoch, by=request.by, decisions=decisions)
        if (reply := await services.steering.submit(marker, f"a trial via {host.name}")).status == "unknown":
            raise Unreachable(f"The trial has not begun. {reply.reason}")
        if reply.code == "wrong_epoch":
            raise Rejected(reply.code, reply.reason or "")
        await (record := AgentRecord(services.store, request.epoch)).read()
        if not record.head.trial_lock.allows(request.id):
            raise InputError(
                "The trial was stopped before it began, another came first, or its id has been used. "
                "Ask with a new id."
            )
        trial = with_report(replace(trial, busy_unix_s=host.unix_time()))
        if not (owner := await self._store.begin(trial)):
            raise InputError("Another trial has just begun. Wait for it, or end it with Stop.")
        self._begun.put_nowait(self._runner(owner, trial, host.now()))
        return trial

    async def _next_counted(self, first: Result, epoch: int) -> Result:
        """The result to plan by. Raises `Unreachable` if the agent has opened `epoch`, and results stay behind it."""
        feed, current = self._services.feed, first
        is_behind = first.epoch < epoch and await self._services.store.get(epoch_key(epoch))
        due = epoch if is_behind else 0
        with suppress(TimeoutError):
            async with asyncio.timeout(COUNTED_WITHIN_S):
                while current.epoch < due or (current.state == "open" and not _is_counting(first, current)):
                    await feed.news(COUNTED_WITHIN_S)
                    current = feed.held() or current
        if current.epoch < due:
            raise Unreachable(f"Nothing has begun, since the results do not show epoch {due} yet. Ask again.")
        return current

    async def _abandoned(self) -> TrialRunner | None:
        store, trial = self._store, self._store.newest
        if trial and trial.state == "ended" and store.has_forgotten:
            await store.take_over(trial)
        if not trial or trial.state == "ended" or self._services.host.now() < store.saved_s + OWNER_SILENCE_S:
            return None
        lost = LOST if store.has_forgotten else "The API process that ran it was lost."
        if (
            store.has_forgotten or not trial.request.tune
        ):  # A tune goes on, unless a request to end it may be lost.
            trial = replace(trial, ending=trial.ending or "failed", reason=f"{trial.reason} {lost}".lstrip())
        busy_s = store.busy_s
        owner = await store.take_over(with_report(trial))
        return self._runner(owner, trial, busy_s) if owner else None

    async def _lost(self) -> TrialRunner | None:
        host = self._services.host
        if host.now() < self._sought_s + SEEK_LOST_EVERY_S:
            return None
        self._sought_s = host.now()
        if (trial := await lost_trial(self._services)) is None:
            return None
        busy_s = host.now() - max(host.unix_time() - trial.busy_unix_s, 0.0)
        owner = await self._store.take_over(trial := with_report(trial))
        return self._runner(owner, trial, busy_s) if owner else None

    def _runner(self, owner: bytes, trial: Trial, busy_s: float) -> TrialRunner:
        return TrialRunner(self._services, owner, trial, busy_s, Tuner if trial.request.tune else Turns)


def _is_counting(earlier: Result, later: Result) -> bool:
    """On a busy machine, results may stay stale though they gain frames. A trial then only takes longer."""
    return not later.edge.stale or later.edge.coverage.included != earlier.edge.coverage.included


def planned(request: TrialRequest, current: Result, cluster: Cluster, *, counting: bool) -> Trial:
    """Raises `InputError`, before anything has moved, unless both settings can be reached and judged."""
    if request.experiment not in ("", current.experiment):
        raise Rejected("other_experiment", ANOTHER_EXPERIMENT)
    if sum(map(bool, (request.set, request.step, request.tune))) != 1:
        raise InputError(
            "Give the setting to try, with exactly one of `set` and `step`, or else ranges to `tune`."
        )
    if request.quick if request.tune else request.hold:
        raise InputError("`hold` goes only with `tune`, and `quick` only without it.")
    if current.kind != "steady":
        raise Rejected(
            "in_transition", f"Epoch {current.epoch} is a transition. Wait until the setting has settled."
        )
    if current.epoch != request.epoch:
        raise Rejected(
            "wrong_epoch",
            f"Epoch {request.epoch} is not the current one, which is {current.epoch}. "
            "Look at its setting, then ask again.",
        )
    if not counting or current.state != "open":
        raise InputError(
            "No fresh frames are being counted, so nothing could be judged. See `beamloop status`."
        )
    if request.tune:
        return _planned_tune(request, current, cluster)
    if not current.indexing.has_cell:
        raise InputError("A trial is judged by yield, which needs a cell. See `beamloop advice`.")
    command = Command(request.id, request.epoch, request.set, request.step)
    rules.check_size(command)
    knobs = cluster.instrument.knobs
    _require_motors(request.set | request.step, cluster, "trial")
    targets = rules.targets_of(command, cluster, current.setting)
    if unknown := targets.keys() - current.setting.keys():
        raise InputError(f"{', '.join(sorted(unknown))} has no known position to go back to. Steer it first.")
    new = {
        k: it for k, it in targets.items() if not same_position(it, current.setting[k], knobs[k].tolerance)
    }
    if not new:
        raise InputError(f"The setting already is {setting_text(targets)}. Give another to try against it.")
    old = _way_back(new, current, cluster)
    return Trial(request, old, new, verdict=Verdict(request.epoch, indexer=current.indexer))


def _planned_tune(request: TrialRequest, current: Result, cluster: Cluster) -> Trial:
    if not request.id.startswith(TUNE_PREFIX):
        raise InputError(f"The id of a tune begins with {TUNE_PREFIX!r}.")
    if len(request.tune) > MAX_TUNED_KNOBS:
        raise InputError(f"A tune takes at most {MAX_TUNED_KNOBS} knobs at once.")
    _require_motors(request.tune, cluster, "tune")
    for end in 0, 1:
        command = Command(request.id, request.epoch, {knob: it[end] for knob, it in request.tune.items()})
        rules.check_size(command)
        rules.targets_of(command, cluster, current.setting)
    for name, (low, high) in request.tune.items():
        least = max(LEAST_POSITIONS * cluster.instrument.knobs[name].tolerance, 1e-12)
        if not least <= high - low <= 1e15:
            raise InputError(
                f"Give the range of {name} from low to high, at least {least:g} and at most 1e15 wide."
            )
        if not isinstance(current.setting.get(name), int | float):
            raise InputError(f"{name} has no known position to go back to. Steer it first.")
    return Trial(request, _way_back(request.tune, current, cluster), {}, tuning=Tuning())


def _require_motors(names: Iterable[str], cluster: Cluster, kind: str) -> None:
    knobs = cluster.instrument.knobs
    for name in names:
        if name in REDUCTION_KNOBS or (name in knobs and knobs[name].manual):
            raise InputError(
                f"A {kind} can only use knobs that have a motor, and {name} has none. Steer it instead."
            )


def _way_back(names: Iterable[str], current: Result, cluster: Cluster) -> dict[str, float | str]:
    try:
        return rules.targets_of(
            Command("", 0, {k: current.setting[k] for k in names}), cluster, current.setting
        )
    except InputError as error:
        raise InputError(f"A trial could not go back to the present setting: {error}") from None


def _require_cell(trial: Trial, newest_first: Iterable[Result]) -> None:
    """A sample gets back the cell that it last had."""
    if (sample := trial.new.get("sample")) is not None:
        last = next(
            (it for it in newest_first if it.kind == "steady" and it.setting.get("sample") == sample), None
        )
        if last and not last.indexing.has_cell:
            raise InputError(
                f"A trial is judged by yield, and the sample {sample} has no cell. Steer to it with --cell first."
            )


def _busy(running: Trial) -> str:
    who = running.request.by or "Somebody"
    if running.request.tune:
        return f"{who} is tuning {' and '.join(running.request.tune)}. Wait for that, or end it with Stop."
    return f"{who} is trying {setting_text(running.new)}. Wait for that trial, or end it with Stop."


def add_trial_routes(routes: Routes, services: Services, trials: Trials) -> None:
    store = services.trial_store

    async def known(trial_id: str) -> Trial:
        trial = await store.read(trial_id) or await lost_trial(services) or await store.read(trial_id)
        if trial is None or trial.request.id != trial_id:
            raise HTTPException(404, f"There is no trial with the id {trial_id!r}.")
        return trial if trial.report else with_report(trial)

    def as_of_now(trial: Trial | None) -> Trial | None:
        now = services.feed.held()
        left = (
            trial
            and now
            and trial.epoch is not None
            and now.epoch > trial.epoch
            and now.setting != trial.setting
        )
        return with_report(trial, since_left=True) if trial and left else trial

    @routes.post("/trials", TrialRequest, {200: Trial})
    async def start(request: Request) -> Response:
        """Start a trial. It goes back to the old setting and ends unless it is held at least every 3 s.

        With `tune` it is a tune, which needs no client.
        """
        example = '{"id": "t1", "epoch": 6, "set": {"jet_um": 12}}'
        asked = await decoded_body(request, TrialRequest, "trial", example)
        log.info("%s asked for %.1000r", request.client.host if request.client else "", asked)
        return as_json(await trials.start(asked))

    @routes.get("/trials/newest", Trial | None)
    async def newest() -> Response:
        """The trial that is running, or else the last one. Null if there has been none."""
        return as_json(as_of_now(store.newest))

    @routes.get("/trials/{id}", Trial)
    async def trial(id: TrialId) -> Response:
        """How far a trial has come, or how it ended."""
        return as_json(as_of_now(await known(id)))

    @routes.post("/trials/{id}/hold", dict, {200: Trial})
    async def hold(id: TrialId) -> Response:
        """Say that the trial's client is still there. It answers after a quarter of a second: ask again at once."""
        if (await known(id)).state == "running":
            await store.hold()
            await asyncio.sleep(HOLD_S)
        return as_json(await known(id))

    @routes.post("/trials/{id}/cancel", dict, {200: Trial})
    async def cancel(id: TrialId) -> Response:
        """Ask the trial to go back to the old setting and end. A tune ends where it is."""
        try:
            if not (trial := await store.read(id)) or trial.state == "running":
                await store.ask_to_end(EndRequest(id, "cancelled", "It was cancelled."))
        except Unreachable:
            # A stop ends a tune in the same way, and needs no store.
            if (
                (tune := store.newest)
                and tune.request.id == id
                and tune.request.tune
                and tune.state == "running"
            ):
                await services.steering.submit(cancelling_stop(id), services.host.name)
                await store.cancel_tune("It was cancelled.", tune)
            raise
        return as_json(await known(id))
