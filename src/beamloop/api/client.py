"""The Python client: `beamloop.connect(url)`.

Whichever API process answers, a client never returns an older current result of one experiment than it did before,
and ages results on its own timer. A command keeps its id through every retry, so it applies at most once.
"""

import math
import os
import secrets
import threading
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec

from beamloop.api.completeness_wording import Worded
from beamloop.api.held import Held, StreamClock
from beamloop.api.transport import Answer, Transport, refusal
from beamloop.api.trial_client import attend
from beamloop.api.wording import METRIC_NAMES
from beamloop.config.api import DEFAULT_URL
from beamloop.errors import BeamloopError, Corrupt, InputError, Refused, Unreachable
from beamloop.model.commands import Command, Decision, Reply
from beamloop.model.completeness import Aim
from beamloop.model.indexing import Reindex
from beamloop.model.results import Advice, Result
from beamloop.model.trials import DEFAULT_MOVES, DEFAULT_SECONDS, Trial, TrialRequest
from beamloop.model.user_metrics import UserMetric, UserMetrics

T = TypeVar("T")
R = TypeVar("R", Command, TrialRequest)

RETRY_PAUSE_S = 0.05
STALE_REPEAT_S = 1.0
REINDEXING_POLL_S = 0.5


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


class Client:
    def __init__(self, transport: Transport, name: str) -> None:
        self._transport = transport
        self._name = name
        self._held = Held()
        self._news = threading.Condition()
        self._steering = threading.Lock()
        self._seen_epoch: int | None = None  # The newest that the caller was shown since its last move.
        self._moved_from = -1  # The epoch that the last accepted command ended.
        self._experiment = ""  # That of the last result shown. Epochs are numbered anew in each.
        self.last_command: Command | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._transport.close()

    def get(self, path: str, kind: type[T] | Any = Any) -> T:
        """Any resource below /api/v1/, such as "epochs/4/windows". The path may be given in full."""
        below = path.lstrip("/").removeprefix("api/v1/")
        return _decoded(self._transport.request(f"/api/v1/{below}"), kind)

    def current(self) -> Result:
        """The current epoch's result. While no API answers, it is the last one known, growing stale."""
        try:
            answer = self._transport.request("/api/v1/epochs/current")
            self._accept(_decoded(answer, Result), answer.requested_s)
        except Unreachable:
            if self._held.result is None:
                raise
        return self._show()

    def epoch(self, number: int) -> Result:
        return self.get(f"epochs/{number}", Result)

    def epochs(self, last: int | None = None) -> list[Result]:
        return self.get("epochs" if last is None else f"epochs?last={last}", list[Result])

    def compare(self, against: int, epoch: int) -> Result:
        """The result of `epoch`, with its verdict taken against the epoch `against`."""
        return self.get(f"epochs/{epoch}/against/{against}", Result)

    def completeness(
        self, epoch: int | None = None, *, wait_s: float = 60, **aim: float | str | None
    ) -> Worded:
        """Have we enough of this epoch's sample? The keywords are the fields of `model.completeness.Aim`.

        It waits for a prediction that is no older than the call. After `wait_s`, it gives the last one.
        """
        if unknown := aim.keys() - Aim.__struct_fields__:
            raise InputError(f"{min(unknown)} is not one of {', '.join(Aim.__struct_fields__)}.")
        query = urlencode({name: value for name, value in aim.items() if value is not None})
        path = f"epochs/{self.current().epoch if epoch is None else epoch}/completeness?{query}"
        began_s = time.monotonic()
        while True:
            answer: Worded = self.get(path, Worded)
            waited_s = time.monotonic() - began_s
            fresh = answer.age_s is not None and answer.age_s <= waited_s + 0.2
            if fresh or waited_s >= wait_s or answer.state != "working":
                return answer
            time.sleep(0.2)

    def user_metrics(self, *epochs: int) -> dict[str, UserMetric]:
        """Your own metrics by name, with their means in these epochs, or in all."""
        answer: UserMetrics = self.get("user-metrics?" + "&".join(f"epoch={n}" for n in epochs), UserMetrics)
        return {metric.name: metric for metric in answer.metrics}

    def watch(self, timeout_s: float = math.inf) -> Generator[Result, None, None]:
        """Each new result of the current epoch, for `timeout_s`. A slow caller skips to the newest.

        It reconnects by itself. A result that turns stale is given again at once, and then every second.
        """
        deadline_s = time.monotonic() + timeout_s
        self.current()
        done = threading.Event()
        failures: list[BeamloopError] = []
        threading.Thread(target=self._follow, args=(done, failures), daemon=True).start()
        try:
            while not failures:
                result = self._show()
                yield result
                with self._news:
                    if self._held.result and self._held.result.version == result.version:
                        now_s = time.monotonic()
                        wake_s = now_s + STALE_REPEAT_S if result.edge.stale else self._held.stale_at_s
                        self._news.wait(min(wake_s, deadline_s) - now_s)
                if time.monotonic() >= deadline_s:
                    return
            raise failures[0]
        finally:
            done.set()

    def steer(
        self,
        set: Mapping[str, float | str] | None = None,
        *,
        step: Mapping[str, float] | None = None,
        stop: bool = False,
        confirm: bool = False,
        cell: str | None = None,
        reindex: Reindex | None = None,
        epoch: int | None = None,
        id: str | None = None,
        timeout_s: float = 10.0,
        **knobs: float | str,
    ) -> Reply:
        """Ask for a move: `steer(jet_um=5)`, `steer({"jet_um": 5})`, `steer(step={"jet_um": -2})`.

        It is issued against `epoch`: by default the one that this client last showed, so that it is
        rejected if somebody else has moved since. A stop is issued against the newest epoch, shown or not. The
        reply is `unknown` if no decision was heard within `timeout_s`; then `retry()` asks again.
        """
        with self._steering:
            stops_any_epoch = stop and epoch is None and id is None
            previous = self.last_command
            repeated = previous if previous and previous.id == id else None
            if repeated and epoch is None:
                epoch = repeated.epoch
            if epoch is None:
                looks_again = self._seen_epoch is None or stop or confirm
                epoch = self.current().epoch if looks_again else self._seen_epoch
            follows = previous and not stop and previous.experiment in ("", self._experiment)
            after = previous.id if previous and follows else None
            fields = {
                "id": id or secrets.token_hex(8),
                "epoch": epoch,
                "set": {**(set or {}), **knobs},
                "step": dict(step or {}),
                "stop": stop,
                "confirm": confirm,
                "cell": cell,
                "reindex": reindex,
                "after": repeated.after if repeated else after,
                "experiment": repeated.experiment if repeated else self._experiment,
                "by": self._name,
            }
            command, deadline_s = _command(fields), time.monotonic() + timeout_s
            reply = self._send(command, deadline_s)
            while stops_any_epoch and reply.status == "rejected" and reply.epoch not in (None, command.epoch):
                command = _command(fields | {"id": secrets.token_hex(8), "epoch": reply.epoch})
                reply = self._send(command, deadline_s)
            return reply

    def reindex(
        self,
        *,
        geometry: str | None = None,
        cell: str | None = None,
        epochs: Iterable[int] | None = None,
        epoch: int | None = None,
        id: str | None = None,
    ) -> Reply:
        """Correct the geometry or the cell from now on, and index the earlier epochs with that fault again.

        Each is the text of its file. With neither, earlier epochs get what is in force now. `epochs` chooses them.
        It is a command like those of `steer`, and by default is issued against the newest epoch.
        """
        if epoch is None and id is None:
            epoch = self.current().epoch
        request = Reindex(geometry, cell, None if epochs is None else tuple(epochs))
        return self.steer(reindex=request, epoch=epoch, id=id)

    def advice(self, epoch: int | None = None, timeout_s: float = 60.0) -> Advice:
        """What a sample of hits says about the geometry and the cell. It waits for the first, as `follow` would."""
        with closing(self.follow(epoch, timeout_s)) as results:
            if advice := next((it.advice for it in results if it.advice), None):
                return advice
        raise Unreachable(
            f"There is no advice after {timeout_s:g} s. It needs hits without ice or salt, and some idle CPU time on "
            "the ledger's machine."
        )

    def accept(self, advice: Advice) -> Reply:
        """Apply its offer, as by `reindex`. It is rejected if what the advice was measured on has changed since."""
        if advice.offer is None:
            raise InputError("No correction is on offer, so nothing was changed.")
        return self.steer(reindex=advice.offer, epoch=self.current().epoch)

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
                results = [it for it in self.epochs() if it.epoch in versions]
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
        max_seconds: float = DEFAULT_SECONDS,
        max_moves: int = DEFAULT_MOVES,
        progress: Callable[[Trial], object] = lambda _: None,
        **knobs: float | str,
    ) -> Trial:
        """Let the present setting and a new one take turns until the verdict is sure, and stay at the winner.

        `progress` is called a few times a second, and must return within one. After an exception, such as that of
        Ctrl-C, the trial goes back to the old setting, and `progress` is told so before the exception goes on.
        """
        if epoch is None:
            epoch = self.current().epoch if self._seen_epoch is None else self._seen_epoch
        fields = {
            "id": secrets.token_hex(6),
            "epoch": epoch,
            "set": {**(set or {}), **knobs},
            "step": dict(step or {}),
            "max_seconds": max_seconds,
            "max_moves": max_moves,
            "by": self._name,
            "experiment": self._experiment,
        }

        def post(path: str, body: object) -> Trial:
            return _decoded(self._transport.request(f"/api/v1/{path}", msgspec.json.encode(body)), Trial)

        def show(trial: Trial) -> None:
            if trial.state == "ended" and trial.epoch is not None:
                self._seen_epoch, self._moved_from = trial.epoch, trial.epoch - 1
            progress(trial)

        return attend(post, _request(fields, TrialRequest, "trial"), show)

    def retry(self, timeout_s: float = 10.0) -> Reply:
        """Send the last command again, unchanged. It still applies at most once."""
        with self._steering:
            if self.last_command is None:
                raise InputError("This client has sent no command, so there is none to retry.")
            return self._send(self.last_command, time.monotonic() + timeout_s)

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

        By default it is the steady epoch that follows this client's last move, or else the current one, and it is
        judged against the one before it. Raises `Unreachable` if that epoch has not begun in time.
        With `tag`, it waits for the verdict in `result.tag(tag)`.
        """
        if tag is not None and against is not None:
            raise InputError("A tag is judged only against the epoch before. Leave out `against` or `tag`.")
        if metric not in METRIC_NAMES:
            raise InputError(f"There is no verdict on {metric!r}. Choose one of: {', '.join(METRIC_NAMES)}.")
        latest = None
        with closing(self.follow(epoch, timeout_s)) as results:
            for result in results:
                with suppress(Unreachable):
                    latest = result if against is None else self.compare(against, result.epoch)
                    if _is_answer(latest, metric, tag):
                        break
        if latest is None:
            raise Unreachable(
                f"No steady epoch could be judged within {timeout_s:g} s. See `beamloop status`."
            )
        return latest

    def follow(self, epoch: int | None = None, timeout_s: float = math.inf) -> Generator[Result, None, None]:
        """Like `watch`, for one steady epoch, chosen as in `wait_for_verdict`. It goes on after the epoch closes."""
        number = epoch if epoch is not None or self._moved_from < 0 else self._moved_from + 1
        with closing(self.watch(timeout_s)) as results:
            for current in results:
                number = current.epoch if number is None else number
                with suppress(Unreachable):
                    while number <= current.epoch:
                        result = current if number == current.epoch else self.epoch(number)
                        if result.kind == "steady":
                            yield result
                            break
                        if epoch is not None:
                            raise InputError(f"Epoch {epoch} is a transition, so it gets no verdict.")
                        number += 1

    def wait_for_move(self, reply: Reply, timeout_s: float = 300.0) -> None:
        """Wait until the move has settled. Raises `Refused` if it was rejected or failed."""
        deadline_s = time.monotonic() + timeout_s
        while time.monotonic() < deadline_s:
            with suppress(Unreachable):
                answer = self._transport.request(f"/api/v1/commands/{quote(reply.id, safe='')}")
                if answer.status != 404:
                    decision = _decoded(answer, Decision)
                    if decision.state == "settled":
                        return
                    if decision.state in ("rejected", "failed"):
                        failure = decision.failure and f"The move failed. {decision.failure}"
                        raise Refused(failure or decision.reply.reason)
            time.sleep(RETRY_PAUSE_S)
        raise Unreachable(
            f"Command {reply.id} has not settled within {timeout_s:g} s. See `beamloop status`."
        )

    def _accept(self, result: Result, as_of_s: float) -> None:
        with self._news:
            if self._held.accept(result, as_of_s):
                self._news.notify_all()

    def _show(self) -> Result:
        with self._news:
            result = self._held.shown(time.monotonic())
        if result is None:
            raise AssertionError("a result is fetched before any is shown")
        if result.experiment != self._experiment:
            if self._experiment:
                self._seen_epoch, self._moved_from = None, -1
            self._experiment = result.experiment
        if result.epoch > self._moved_from and result.kind == "steady":
            self._seen_epoch = result.epoch
        return result

    def _follow(self, done: threading.Event, failures: list[BeamloopError]) -> None:
        clock = StreamClock(time.monotonic())
        while not done.is_set():
            clock.reopen(time.monotonic())
            try:
                for event in self._transport.events("/api/v1/stream"):
                    if done.is_set():
                        return
                    if event:
                        sent_s = clock.sent_s(float(event[b"clock"]), time.monotonic())
                        self._accept(msgspec.json.decode(event[b"data"], type=Result), sent_s)
                    if time.monotonic() > clock.reopen_at_s:
                        break
            except Unreachable:
                done.wait(RETRY_PAUSE_S)
            except BeamloopError as error:
                failures.append(error)
                return

    def _send(self, command: Command, deadline_s: float) -> Reply:
        before, self.last_command = self.last_command, command
        while True:
            try:
                answer = self._transport.request("/api/v1/commands", msgspec.json.encode(command))
                break
            except Unreachable as error:
                if time.monotonic() >= deadline_s:
                    return Reply("unknown", command.id, reason=str(error))
                time.sleep(RETRY_PAUSE_S)
        if answer.status not in (200, 409):  # It never reached the log, so nothing may come `after` it.
            self.last_command = before
            raise refusal(answer)
        reply = msgspec.json.decode(answer.body, type=Reply)
        if reply.status == "accepted" and command.epoch > self._moved_from:
            self._moved_from, self._seen_epoch = command.epoch, None
        return reply


def _is_answer(result: Result, metric: str, tag: str | None) -> bool:
    verdict = result.verdict if tag is None else result.tag(tag).verdict
    if result.state == "final":
        return True
    decided = verdict[metric if result.indexing.has_cell else "hit_rate"] != "undecided"
    return bool(decided) and not (result.state == "open" and result.edge.stale)


def _command(fields: dict[str, Any]) -> Command:
    return _request(fields, Command, "command")


def _request(fields: dict[str, Any], kind: type[R], name: str) -> R:
    try:
        # numpy numbers, which scans are made of, become plain ones on the way.
        command = msgspec.convert(msgspec.to_builtins(fields, enc_hook=lambda value: value.item()), kind)
    except (msgspec.ValidationError, AttributeError, ValueError) as error:
        raise InputError(f"This is not a {name}: {error}.") from None
    for knob, value in (command.set | command.step).items():
        if isinstance(value, float) and not math.isfinite(value):
            raise InputError(f"{knob} cannot be {value}. Give a finite number.")
    return command


def _decoded(answer: Answer, kind: type[T]) -> T:
    if answer.status != 200:
        raise refusal(answer)
    try:
        return msgspec.json.decode(answer.body, type=kind)
    except msgspec.DecodeError as error:
        raise Corrupt(f"The answer is not beamloop's ({error}). Check the address.") from None
