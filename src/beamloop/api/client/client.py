"""The Python client: `beamloop.connect(url)`.

Whichever API process answers, a client never returns an older current result of one experiment than it did before,
and ages results on its own timer. Only a result that it returns counts as shown to the caller.
"""

import math
import os
import secrets
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from contextlib import closing, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec

from beamloop.api.client.command_sender import RETRY_PAUSE_S, CommandSender, checked
from beamloop.api.client.current_result import CurrentResult
from beamloop.api.client.quality_client import merged, mtz_file, through_takeover
from beamloop.api.client.shots_client import ShotCalls
from beamloop.api.client.transport import Transport, decoded
from beamloop.api.client.trial_client import attend, end_trial, later_state
from beamloop.api.commissioning import plan as planning
from beamloop.api.conditions.documents import Acknowledgement, Situation
from beamloop.api.documents import Instrument
from beamloop.api.held import aged
from beamloop.api.logbook.entries import Entry
from beamloop.api.wording.completeness_wording import Worded
from beamloop.api.wording.quality_wording import WordedMerge
from beamloop.api.wording.wording import METRIC_NAMES, STOP_CAME_TOO_LATE
from beamloop.config.api import DEFAULT_URL
from beamloop.control.commissioned import Commissioning
from beamloop.errors import InputError, Refused, Unreachable
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.completeness import Aim
from beamloop.model.exclusions import Exclusion
from beamloop.model.glimpse import Glimpse
from beamloop.model.indexing import EnergySource, Reindex
from beamloop.model.live import LiveView
from beamloop.model.results import Advice, Result
from beamloop.model.trials import (
    BEGIN,
    DEFAULT_MOVES,
    DEFAULT_MOVES_A_MINUTE,
    DEFAULT_SECONDS,
    DEFAULT_TUNE_SECONDS,
    TUNE_PREFIX,
    Trial,
    TrialRequest,
    command_id,
)
from beamloop.model.user_metrics import UserMetric, UserMetrics

T = TypeVar("T")

# The next series judges the move to so brief an epoch. It is the verdicts' `BRIEF_S`, which takes a second to import.
HANDED_ON_WITHIN_S = 1.2
DECIDED_WITHIN_S = 10.0
REINDEXING_POLL_S = 0.5


def _check_keywords(aim: Mapping[str, object]) -> None:
    if unknown := aim.keys() - Aim.__struct_fields__:
        raise InputError(f"{min(unknown)} is not one of {', '.join(Aim.__struct_fields__)}.")


def connect(
    url: str | Sequence[str] | None = None,
    *,
    token: str | None = None,
    certificate: Path | str | None = None,
    name: str | None = None,
) -> "Client":
    """A client of one cluster. `url` is an API address, or several, as a list or with commas between.

    The defaults come from BEAMLOOP_URL, BEAMLOOP_TOKEN and BEAMLOOP_CERTIFICATE. `name` is logged with each
    command. Nothing is sent until a method is called.
    """
    url = os.environ.get("BEAMLOOP_URL", DEFAULT_URL) if url is None else url
    transport = Transport(
        url.split(",") if isinstance(url, str) else url,
        token or os.environ.get("BEAMLOOP_TOKEN"),
        certificate or os.environ.get("BEAMLOOP_CERTIFICATE"),
    )
    return Client(transport, name or os.environ.get("USER", ""))


class Client(ShotCalls):
    """Reads a cluster's results and steers its instrument. `connect` makes one, and `with` closes it.

    Calls block. Unless a method says otherwise, it raises `Unreachable` if no API process answers.
    """

    def __init__(self, transport: Transport, name: str) -> None:
        self._transport = transport
        self._name = name
        self._current = CurrentResult(transport)
        self._sender = CommandSender(transport, self._current.newest)

    @property
    def last_command(self) -> Command | None:
        """The command that `retry` would send again."""
        return self._sender.last_command

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._transport.close()

    def get(self, path: str, kind: type[T] | Any = Any, *, everywhere: bool = False) -> T:
        """Any resource below /api/v1/, such as "epochs/4/windows". The path may be given in full.

        With `everywhere`, all addresses are asked at once, so that one that hangs costs no time.
        """
        below = path.lstrip("/").removeprefix("api/v1/")
        return decoded(self._transport.request(f"/api/v1/{below}", everywhere=everywhere), kind)

    def current(self) -> Result:
        """The current epoch's result. While no API answers, it is the last one known, growing stale."""
        return self._shown(self._current.newest())

    def conditions(self) -> Situation:
        """What is wrong now, whether data are at risk, and the past events. It comes also while results do not."""
        return self.get("conditions", Situation)

    def acknowledge(self, situation: Situation) -> None:
        """Take the past events that `situation` shows, and all earlier ones, off everybody's list.

        A `data_lost` that it shows becomes information.
        """
        times = [it.since_unix_s for it in situation.conditions if it.code == "data_lost"]
        if times := times + [it.until_unix_s for it in situation.past]:
            body = msgspec.json.encode(Acknowledgement(max(times)))
            decoded(self._transport.request("/api/v1/conditions/acknowledge", body), Situation)

    def glimpse(self) -> Glimpse:
        """Figures of the newest second's frames, which come also while results are stale. Base no decision on them.

        They are of no epoch and have no interval. Raises `Unreachable` if no API process can reach a ledger.
        """
        return self.get("glimpse", Glimpse, everywhere=True)

    def live(self, *, pictures: bool = True) -> LiveView:
        """What the detector sees now, hit or not. Asking has pictures drawn, so the first answers have none."""
        return self.get(f"live?pictures={pictures:d}", LiveView)

    def epoch(self, number: int) -> Result:
        """The latest result of one epoch."""
        return self.get(f"epochs/{number}", Result)

    def epochs(self, last: int | None = None, before: int | None = None) -> list[Result]:
        """The latest results of all epochs, or of the `last` ones, oldest first. `before` is an epoch to end below."""
        given = {name: value for name, value in (("last", last), ("before", before)) if value is not None}
        return self.get(f"epochs?{urlencode(given)}" if given else "epochs", list[Result])

    def compare(self, against: int, epoch: int) -> Result:
        """The result of `epoch`, with its verdict taken against the epoch `against`."""
        return self.get(f"epochs/{epoch}/against/{against}", Result)

    def completeness(
        self, epoch: int | None = None, *, wait_s: float = 60, **aim: float | str | None
    ) -> Worded:
        """Have we enough of this epoch's sample? The keywords are the fields of `model.completeness.Aim`.

        It waits for a prediction that is no older than the call, and for the merge of what is indexed by now.
        After `wait_s`, it gives the last ones.
        """
        _check_keywords(aim)
        query = urlencode({name: value for name, value in aim.items() if value is not None})
        path = f"epochs/{self._current.newest().epoch if epoch is None else epoch}/completeness?{query}"
        began_s, indexed = time.monotonic(), None
        while True:
            answer: Worded = through_takeover(lambda: self.get(path, Worded), began_s + wait_s)
            waited_s = time.monotonic() - began_s
            fresh = answer.age_s is not None and answer.age_s <= waited_s + 0.2
            merge = answer.merged
            indexed = merge.indexed if merge and indexed is None else indexed
            is_merging = merge and merge.state == "working" and merge.dealt_with < (indexed or 0)
            if waited_s >= wait_s or ((fresh or answer.state != "working") and not is_merging):
                return answer
            time.sleep(0.2)

    def quality(
        self, epoch: int | None = None, *, wait_s: float = 60, **aim: float | str | None
    ) -> WordedMerge:
        """The merge of this epoch's data set. The keywords are those of `completeness`.

        It waits for figures that cover what is indexed by now. After `wait_s`, it gives the last ones.
        """
        _check_keywords(aim)
        return merged(
            self._transport, self._current.newest().epoch if epoch is None else epoch, wait_s, **aim
        )

    def mtz(
        self,
        epoch: int | None = None,
        *,
        wait_s: float = 60,
        tag: str = "",
        space_group: str = "",
        least_frames: int = 0,
    ) -> bytes:
        """The data set's merge as the content of an MTZ file.

        Raises `InputError` if nothing is merged within `wait_s`. Raises `Unreachable` if an unfinished merge then
        holds less than the ledger has shown before, or than `least_frames`, which an earlier ledger may have shown.
        """
        number = self._current.newest().epoch if epoch is None else epoch
        return mtz_file(self._transport, number, wait_s, tag, space_group, least_frames)

    def user_metrics(self, *epochs: int) -> dict[str, UserMetric]:
        """Your own metrics by name, with their means in these epochs, or in all."""
        answer: UserMetrics = self.get("user-metrics?" + "&".join(f"epoch={n}" for n in epochs), UserMetrics)
        return {metric.name: metric for metric in answer.metrics}

    def watch(self, timeout_s: float = math.inf) -> Generator[Result, None, None]:
        """Each new result of the current epoch, for `timeout_s`. A slow caller skips to the newest.

        It reconnects by itself. A result that turns stale is given again at once, and then every second.
        """
        with closing(self._current.watch(timeout_s)) as results:
            yield from map(self._shown, results)

    def steer(
        self,
        set: Mapping[str, float | str] | None = None,
        *,
        step: Mapping[str, float] | None = None,
        stop: bool = False,
        confirm: bool = False,
        cell: str | None = None,
        reindex: Reindex | None = None,
        why: str = "",
        epoch: int | None = None,
        id: str | None = None,
        timeout_s: float = DECIDED_WITHIN_S,
        **knobs: float | str,
    ) -> Reply:
        """Ask for a move: `steer(jet_um=5)`, `steer({"jet_um": 5})`, `steer(step={"jet_um": -2})`.

        It is issued against `epoch`: by default the one that this client last showed, or that its own commands have
        led to, so that it is rejected if somebody else has moved since. A stop is issued against the newest epoch,
        shown or not. The reply is `unknown` if no decision was heard within `timeout_s`; then `retry()` asks again.
        `why` goes into the logbook.
        """
        fields = {
            "set": {**(set or {}), **knobs},
            "step": dict(step or {}),
            "stop": stop,
            "confirm": confirm,
            "cell": cell,
            "reindex": reindex,
            "by": self._name,
            "note": why,
        }
        if why and not any(fields[name] for name in ("set", "step", "stop", "confirm", "reindex")):
            raise InputError("`why` goes with a move. For a note alone, call `note`.")
        return self._sender.prepare(fields, epoch, id)(timeout_s)

    def count_decisions(self) -> int:
        """Dates a move that `prepare_move` is given later: anybody's stop from now on holds against it."""
        return self._sender.count_decisions()

    def prepare_move(
        self, targets: Mapping[str, float | str], epoch: int | None, decisions: int | None = None
    ) -> Callable[[], Reply]:
        """Returns at once. Calling the result is like `steer`, but the move counts as undecided from now on."""
        send = self._sender.prepare({"set": dict(targets), "by": self._name}, epoch, None, decisions)
        return partial(send, DECIDED_WITHIN_S)

    def stop_move(self, move: Reply, timeout_s: float = DECIDED_WITHIN_S) -> Reply:
        """Stop the move that got this reply, and no other motor. Otherwise it is like `steer(stop=True)`.

        It is rejected with the code `nothing_moves` if that move is over, and with `no_separate_stop` if the
        instrument's gateway can stop its knobs only all together.
        """
        return self._sender.prepare({"stop": True, "only": move.id, "by": self._name}, None, None)(timeout_s)

    def withdraw_undecided(self) -> list[Reply]:
        """Withdraw what other threads are still sending, and stop nothing. Returns those that had been accepted."""
        return [reply for reply in self._sender.withdraw_undecided() if reply.status == "accepted"]

    def withdraw_stop(self) -> None:
        """Take back the last command, if that is a stop which got no answer."""
        self._sender.withdraw_stop()

    def reindex(
        self,
        *,
        geometry: str | None = None,
        cell: str | None = None,
        epochs: Iterable[int] | None = None,
        energy_from: EnergySource | None = None,
        epoch: int | None = None,
        id: str | None = None,
    ) -> Reply:
        """Correct the geometry or the cell from now on, and index the earlier epochs with that fault again.

        Each is the text of its file. With neither, earlier epochs get what is in force now. `epochs` chooses them.
        `energy_from` says whether the "frames" or the "geometry" give the photon energy. A new energy needs it.
        It is a command like those of `steer`, and by default is issued against the newest epoch.
        """
        request = Reindex(geometry, cell, None if epochs is None else tuple(epochs), energy_from=energy_from)
        return self.steer(reindex=request, epoch=epoch, id=id)

    def leave_out(
        self, epochs: Iterable[int], note: str, seconds: tuple[float, float] | None = None
    ) -> Exclusion:
        """Keep what these epochs hold so far, or these `seconds` from the start of one, out of their data sets.

        Raises `InputError` if that is no frames, and `Unreachable` if no decision is heard: then see `exclusions`.
        """
        return self._edit_data_sets(leave_out={"epochs": tuple(epochs), "note": note, "seconds": seconds})

    def take_back(self, number: int) -> Exclusion:
        """Count the frames of that exclusion again. It raises like `leave_out`."""
        return self._edit_data_sets(take_back=number)

    def exclusions(self) -> list[Exclusion]:
        """Every stretch that was left out, also those that were taken back."""
        return self.get("exclusions", list[Exclusion])

    def _edit_data_sets(self, **fields: object) -> Exclusion:
        number = self.decision(self._record(fields)).exclusion
        return next(it for it in self.exclusions() if it.number == number)

    def note(self, text: str) -> None:
        """Add a note to the logbook. It returns once the note is as safe as any command."""
        if not text.strip():
            raise InputError("The note is empty.")
        self._record({"note": text.strip()})

    def logbook(self, last: int = 50) -> list[Entry]:
        """The newest notes, changes and conditions, oldest first. 0 gives all."""
        return self.get(f"logbook?last={last}", list[Entry])

    def _record(self, fields: dict[str, object]) -> Reply:
        reply = self._sender.record(fields | {"by": self._name}, DECIDED_WITHIN_S)
        if reply.status != "accepted":
            raise (InputError if reply.status == "rejected" else Unreachable)(reply.reason)
        return reply

    def advice(self, epoch: int | None = None, timeout_s: float = 60.0) -> Advice:
        """What a sample of hits says about the geometry and the cell. It waits for the epoch's first."""
        with closing(self._follow(epoch, timeout_s, or_later=True)) as results:
            if advice := next((it.advice for it, _ in results if it.advice), None):
                return advice
        raise Unreachable(
            f"There is no advice after {timeout_s:g} s. It needs hits without ice or salt, and some idle CPU time on "
            "the ledger's machine."
        )

    def accept(self, advice: Advice) -> Reply:
        """Apply its offer, as by `reindex`. It is rejected if what the advice was measured on has changed since."""
        if advice.offer is None:
            raise InputError("No correction is on offer, so nothing was changed.")
        return self.steer(reindex=advice.offer)

    def decision(self, reply: Reply) -> Decision:
        """What has become of a command."""
        return self.get(f"commands/{quote(reply.id, safe='')}", Decision)

    def wait_for_reindexing(self, reply: Reply, timeout_s: float = 3600.0) -> list[Result]:
        """The results of the epochs that `reindex` chose, once all are final under their new versions."""
        deadline_s = time.monotonic() + timeout_s
        self.wait_for_move(reply, timeout_s)
        versions = self.decision(reply).reindexed
        while True:
            with suppress(Unreachable):
                end = max(versions, default=0) + 1
                span = self.epochs(end - min(versions, default=0), before=end)
                results = [result for result in span if result.epoch in versions]
                done = [
                    it for it in results if it.state == "final" and it.indexing.version >= versions[it.epoch]
                ]
                if len(done) == len(versions):
                    return done
            if time.monotonic() >= deadline_s:
                raise Unreachable(
                    f"Indexing again has not ended within {timeout_s:g} s. It goes on: see `beamloop epochs`."
                )
            time.sleep(REINDEXING_POLL_S)

    def try_setting(
        self,
        set: Mapping[str, float | str] | None = None,
        *,
        step: Mapping[str, float] | None = None,
        epoch: int | None = None,
        quick: bool = False,
        max_seconds: float = DEFAULT_SECONDS,
        max_moves: int = DEFAULT_MOVES,
        progress: Callable[[Trial], object] = lambda _: None,
        **knobs: float | str,
    ) -> Trial:
        """Let the present setting and a new one take turns until the verdict is sure, and stay at the winner.

        With `quick`, it ends as soon as one setting has surely given more during the trial, and keeps that one. That
        is several times sooner, so use it when any setting that gives more for now will do. It is off because the
        setting may only have swung: `gave_more` names it, and the verdict stays undecided (journal/quick-trials.md).

        `progress` is called a few times a second, and must return within one. After an exception, such as that of
        Ctrl-C, the trial goes back to the old setting, and `progress` is told so before the exception goes on.
        """
        fields = {
            "id": secrets.token_hex(6),
            "set": {**(set or {}), **knobs},
            "step": dict(step or {}),
            "max_seconds": max_seconds,
            "max_moves": max_moves,
            "quick": quick,
        }
        return self._trial(fields, epoch, progress)

    def tune(
        self,
        ranges: Mapping[str, tuple[float, float]] | None = None,
        *,
        hold: bool = False,
        wait: bool | None = None,
        epoch: int | None = None,
        moves_a_minute: int = DEFAULT_MOVES_A_MINUTE,
        max_seconds: float = DEFAULT_TUNE_SECONDS,
        progress: Callable[[Trial], object] = lambda _: None,
        decisions: int | None = None,
        **knobs: tuple[float, float],
    ) -> Trial:
        """Find the best value of one or two knobs, each given as (low, high). With `hold`, follow it as it drifts.

        It waits for the end, and a hold only for its beginning, unless `wait` says otherwise. A tune needs no client,
        but an exception during the wait, such as that of Ctrl-C, ends it where it is. A hold has no `max_seconds`.
        `decisions` is what `count_decisions` gave when the tune was asked for, if that was earlier.
        """
        fields = {
            "id": TUNE_PREFIX + secrets.token_hex(6),
            "tune": {**(ranges or {}), **knobs},
            "hold": hold,
            "decisions": decisions,
            "moves_a_minute": moves_a_minute,
            "max_seconds": max_seconds,
        }
        return self._trial(fields, epoch, progress, wait=not hold if wait is None else wait)

    def tune_state(self, tune: Trial) -> Trial:
        """How far this tune has come by now."""
        return self._noted(later_state(self._post_trial, tune.request))

    def end_tune(self, tune: Trial) -> Trial:
        """End this tune where it is, and return its report."""
        return self._noted(end_trial(self._post_trial, tune.request))

    def plan_commissioning(
        self,
        knob: str,
        *,
        to: Sequence[float | str] = (),
        moves: int = planning.DEFAULT_MOVES,
        stay_s: float = planning.DEFAULT_STAY_S,
    ) -> planning.Plan:
        """What `commission` would do, and its `seconds`. It moves nothing. Raises `InputError` if it cannot work.

        The knob goes `to` one of these values and back, `moves` times. The default is 5% of its range to either side.
        """
        return planning.plan_for(knob, self.get("instrument", Instrument), self.current(), to, moves, stay_s)

    def commission(
        self, knob: str | planning.Plan, *, progress: Callable[[str], object] = lambda _: None
    ) -> Commissioning:
        """Measure a knob's upsets and lags, by the default plan or by this one. The site keeps the outcome.

        Raises `Refused` if Stop, somebody else's move or a new series cuts it short. However it ends, the knob goes
        back first, except after a Stop, or from where somebody else or a fault has left it.
        """
        from beamloop.api.commissioning.procedure import Procedure  # Its statistics take a second to import.

        plan = self.plan_commissioning(knob) if isinstance(knob, str) else knob
        return self._keep_commissioning(Procedure(self, plan, progress).run())

    def commissioned(self) -> dict[str, Commissioning]:
        """What the site has measured, by knob."""
        return self.get("commissioning", dict[str, Commissioning])

    def forget_commissioning(self, knob: str) -> None:
        """Give the knob its cautious wait again, as after a change of nozzle."""
        self._keep_commissioning(Commissioning(knob, None))

    def _keep_commissioning(self, record: Commissioning) -> Commissioning:
        def post() -> Commissioning:
            answer = self._transport.request("/api/v1/commissioning", msgspec.json.encode(record))
            return decoded(answer, Commissioning)

        return through_takeover(post, time.monotonic() + DECIDED_WITHIN_S)

    def _post_trial(self, path: str, body: object) -> Trial:
        # A trial would take its client for gone while that waited for an API process that hangs.
        urgent = path.endswith(("/hold", "/cancel"))
        return decoded(
            self._transport.request(f"/api/v1/{path}", msgspec.json.encode(body), everywhere=urgent), Trial
        )

    def _noted(self, trial: Trial) -> Trial:
        if trial.state == "ended" and trial.epoch is not None:
            self._sender.note_trial_ended(trial.request.id, trial.epoch)
        return trial

    def _trial(
        self,
        fields: dict[str, Any],
        epoch: int | None,
        progress: Callable[[Trial], object],
        *,
        wait: bool = True,
    ) -> Trial:
        stops = self._sender.stops
        if fields.get("decisions") is None:
            fields["decisions"] = self._sender.count_decisions()
        fields |= {
            "epoch": max(self._sender.known_epoch(), 0) if epoch is None else epoch,
            "by": self._name,
            "experiment": self._sender.experiment,
        }
        request = checked(fields, TrialRequest, "trial")
        begin = Command(command_id(request.id, BEGIN), request.epoch, by=request.by)

        def post(path: str, body: object) -> Trial:
            with self._sender.withdrawable(begin, stops) if body is request else nullcontext():
                return self._post_trial(path, body)

        return attend(post, request, lambda trial: progress(self._noted(trial)), wait=wait)

    def retry(self, timeout_s: float = DECIDED_WITHIN_S) -> Reply:
        """Send the last command again, unchanged, or go on with a stop. It still applies at most once."""
        return self._sender.retry(timeout_s)

    def wait_for_verdict(
        self,
        epoch: int | None = None,
        *,
        metric: str = "yield",
        against: int | None = None,
        tag: str | None = None,
        timeout_s: float = 60.0,
    ) -> Result:
        """The first fresh result of `epoch` that has a verdict on `metric`; at `timeout_s`, its latest one.

        By default it is the first steady epoch with frames after this client's last move, or else the current one,
        and it is judged against the one before it. Raises `Unreachable` if that epoch has not begun in time.
        With `tag`, it waits for the verdict in `result.tag(tag)`.
        """
        if tag is not None and against is not None:
            raise InputError("A tag is judged only against the epoch before. Leave out `against` or `tag`.")
        if metric not in METRIC_NAMES:
            raise InputError(f"There is no verdict on {metric!r}. Choose one of: {', '.join(METRIC_NAMES)}.")
        latest, latest_s = None, 0.0
        with closing(self._follow(epoch, timeout_s)) as results:
            for result, awaits_frames in results:
                with suppress(Unreachable):
                    asked_s = time.monotonic()
                    latest = result if against is None else self.compare(against, result.epoch)
                    latest_s = asked_s
                    if not awaits_frames and _is_answer(_aged_since(latest, latest_s), metric, tag):
                        break
        if latest is None:
            raise Unreachable(
                f"No steady epoch could be judged within {timeout_s:g} s. See `beamloop status`."
            )
        return self._shown(_aged_since(latest, latest_s))

    def follow(self, epoch: int | None = None, timeout_s: float = math.inf) -> Generator[Result, None, None]:
        """Like `watch`, for one steady epoch, chosen as in `wait_for_verdict`. It goes on after the epoch closes."""
        with closing(self._follow(epoch, timeout_s)) as results:
            yield from (self._shown(result) for result, _ in results)

    def wait_for_move(self, reply: Reply, timeout_s: float = 300.0) -> None:
        """Wait until the move has settled. Raises `Refused` if it was rejected or failed.

        A stop has failed too if it came too late, so that the move was made in full.
        While the reply is `unknown`, the command is sent again under its id. So is a stop that got no answer.
        """
        deadline_s = time.monotonic() + timeout_s
        while True:
            if reply.status == "unknown":
                reply = self._sender.pursue(reply)
            if reply.status == "rejected":
                raise Refused(reply.reason)
            with suppress(Unreachable):
                if (decision := self._sender.decision(reply.id)) and decision.state == "settled":
                    if decision.too_late:
                        raise Refused(STOP_CAME_TOO_LATE)
                    return
                if decision and decision.state == "rejected" and self._sender.may_send_anew(reply):
                    decision = None
                if decision and decision.command.stop and decision.failure:  # The motor may run on for long.
                    raise Refused(f"The stop failed. {decision.failure}")
                if decision and decision.state in ("rejected", "failed"):
                    failure = decision.failure and f"The move failed. {decision.failure}"
                    raise Refused(failure or decision.reply.reason)
            self._sender.pursue_stop()
            if time.monotonic() >= deadline_s:
                raise Unreachable(
                    f"Command {reply.id} has not settled within {timeout_s:g} s. See `beamloop status`."
                )
            time.sleep(RETRY_PAUSE_S)

    def _follow(
        self, epoch: int | None, timeout_s: float, *, or_later: bool = False
    ) -> Generator[tuple[Result, bool], None, None]:
        """With each result, whether it only stands in for a later epoch that may yet judge its move.

        With `or_later`, the default is the current epoch if that is later than the one after the last move.
        """
        number, move, run = epoch, None, None
        with closing(self._current.watch(timeout_s)) as results:
            for current in results:
                aged_s = time.monotonic()  # The questions below may take long.
                if move and run != current.run and self._sender.moved_from.is_undone(move):
                    number = None
                run = current.run
                if number is None:
                    if not self._sender.knows_last_outcome():
                        continue
                    is_same = self._sender.experiment in ("", current.experiment)
                    move = self._sender.moved_from.highest() if is_same else None
                    number = move.epoch + 1 if move else current.epoch
                    number = max(number, current.epoch) if or_later else number
                with suppress(Unreachable):
                    result = self._first_steady(number, current)
                    if epoch is not None and epoch <= current.epoch and (not result or result.epoch != epoch):
                        raise InputError(f"Epoch {epoch} is a transition, so it gets no verdict.")
                    awaits_frames = False
                    while epoch is None and result and _has_ended_unjudged(result):
                        later = self._first_steady(result.epoch + 1, current)
                        if later is None or not _takes_over(later, result):
                            awaits_frames = later is None
                            break
                        result = later
                    if result:
                        number = result.epoch
                        yield _aged_since(result, aged_s), awaits_frames

    def _first_steady(self, first: int, current: Result) -> Result | None:
        numbers = range(first, current.epoch + 1)
        results = (current if number == current.epoch else self.epoch(number) for number in numbers)
        return next((it for it in results if it.kind == "steady"), None)

    def _shown(self, result: Result) -> Result:
        self._sender.note_shown(result)
        return result


def _has_ended_unjudged(result: Result) -> bool:
    """Whether it has ended without a frame, or before any verdict on its move could come."""
    verdict = result.verdict
    is_brief = verdict.against is not None and verdict.held_s <= HANDED_ON_WITHIN_S
    is_early = is_brief or verdict.held_s < verdict.wait_s
    is_early &= verdict.yield_ == verdict.hit_rate == "undecided"
    return result.state != "open" and (is_early or not result.edge.coverage.captured)


def _takes_over(later: Result, ended: Result) -> bool:
    """Whether the move to the epoch that has `ended` is judged by this next one, as after a new series."""
    skips_it = later.verdict.against is not None and later.verdict.against < ended.epoch
    return later.setting == ended.setting and (skips_it or not ended.edge.coverage.captured)


def _aged_since(result: Result, since_s: float) -> Result:
    return aged(result, time.monotonic() - since_s) if result.state == "open" else result


def _is_answer(result: Result, metric: str, tag: str | None) -> bool:
    verdict = result.verdict if tag is None else result.tag(tag).verdict
    if result.state == "final":
        return True
    decided = verdict[metric if result.indexing.has_cell else "hit_rate"] != "undecided"
    return bool(decided) and not (result.state == "open" and result.edge.stale)
