"""Lets several machines, which take a detector's frames in turn, save each acquisition as one run.

Each gateway sees only its own frames, and names and numbers the acquisition by those. Its frames wait in the ring while
it puts a claim on the boards (`control.log.claims`). If a run has been proposed that fits (`matching`), it takes that.
Otherwise it proposes one. Ballots see to it that only one proposal for an acquisition stands.

**No timeout decides which run a frame is in, or gives it a wrong tag.** A machine that is silent may have had the
acquisition's first frame. The others wait a while for its claim. If none comes, the run leaves room for that frame, and
says that its frames' place in the pattern of tags is not known.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing, suppress
from typing import NoReturn

from msgspec.structs import replace

from beamloop.adapters.files.sls_ports import LEAST_SHARE
from beamloop.adapters.gateway.notes import Notes
from beamloop.adapters.gateway.serving import alongside
from beamloop.adapters.sls import troubles
from beamloop.adapters.sls.acquisitions import Acquisitions, Seen
from beamloop.adapters.sls.handover import Began, Ended, Handed, RingFrame, Trouble
from beamloop.adapters.sls.matching import LATEST_S, Matching
from beamloop.adapters.sls.old_gateways import OldGateways, SameAcquisition
from beamloop.adapters.sls.shared_lockstep import AskFlashes, SharedLockstep
from beamloop.config.cluster import Cluster
from beamloop.control.log.claims import Boards, Claim, ClaimBoard, Heard, SharedRun, TellClaims
from beamloop.errors import Unreachable
from beamloop.model.records import NO_TAG, PHASE_UNKNOWN
from beamloop.net.calls import Caller, Router
from beamloop.net.host import Host

_RUN_FILE = "shared-run-1.msgpack"  # The number is the format's version.
_ASK_EVERY_S, _TELL_EVERY_S = 0.01, 0.5
_AWAIT_SILENT_S, _AWAIT_DEAD_S = (
    3.0,
    0.25,
)  # A machine is taken for dead if it has no claim on the run before either.


class SharedRuns:
    """`place` says which of the counter's addresses is this machine's. Give messages to `add`, and `take` them."""

    def __init__(self, host: Host, cluster: Cluster, place: int, n_ports: int) -> None:
        counters = cluster.instrument.counters
        self._host, self._place, self._delay_s = host, place, cluster.detector.stream_delay_s or 0.0
        self._matching = Matching(len(counters), cluster.detector.rate_hz)
        self._board, self._boards = ClaimBoard(host), Boards(host, cluster.nodes("edge"), counters)
        others = {other: Caller(host, address) for other, address in enumerate(counters) if other != place}
        self._n_ports, self.lockstep = n_ports, SharedLockstep(n_ports, others.values())
        self.dead_ports: set[int] | None = None  # On any machine. None if the mask is to stay as it is.
        self.waiting = deque[Handed]()
        self._notes = Notes(host)
        self._noted = (
            self._notes.read(_RUN_FILE, dict[str, SharedRun]) or {}
        )  # The latest from before a restart.
        self._settled: dict[str, Claim] = {}  # By this gateway's own key, oldest first.
        self._old = OldGateways(host, others, place, self._settled)
        self._life = host.random.getrandbits(
            32
        )  # The boards judge anew what a restarted gateway takes for the same.
        self._n_ends, self._is_counted = 0, True  # See `Claim`.
        self._highest_ballot, self._has_news = 0, asyncio.Event()

    def add_routes(self, router: Router) -> None:
        self._board.add_routes(router)
        self._old.add_routes(router)
        router.call(AskFlashes, lambda asked, _: self.lockstep.answer(asked))

    def add(self, messages: list[Handed]) -> None:
        self.waiting += messages
        if not all(isinstance(it, RingFrame) and it.key in self._settled for it in messages):
            self._has_news.set()

    def take(self) -> list[Handed]:
        """The messages whose run is settled, with the keys and numbers that all machines use."""
        shared: list[Handed] = []
        while self.waiting:
            if isinstance(message := self.waiting[0], Trouble):
                shared.append(message)
            elif (claim := self._settled.get(message.key)) and claim.run:
                shared.append(_in_run(message, claim, claim.run))
            else:
                break
            self.waiting.popleft()
        return shared

    async def run(self, acquisitions: Acquisitions, is_pressed: Callable[[], bool]) -> NoReturn:
        """`is_pressed` says whether the ring is too full to wait for a silent machine."""
        self._old.recent = acquisitions.recent
        with closing(self._boards):
            async with alongside(self.lockstep.run()):
                while True:
                    self._has_news.clear()
                    keys = (it.key for it in self.waiting if not isinstance(it, Trouble))
                    if key := next((it for it in keys if it not in self._settled), None):
                        await self._settle(key, acquisitions.recent, is_pressed)
                        if key == acquisitions.latest.key and (run := self._settled[key].run):
                            self.lockstep.run_key = run.key
                        continue
                    await self._tell_progress(acquisitions)
                    with suppress(TimeoutError):
                        async with asyncio.timeout(_TELL_EVERY_S):
                            await self._has_news.wait()

    async def _tell_progress(self, acquisitions: Acquisitions) -> None:
        dead = acquisitions.dead_modules.ports
        told = TellClaims(
            self._previous(acquisitions.recent),
            dead_ports={} if dead is None else {self._place: sorted(dead)},
        )
        with suppress(Unreachable):
            heard = await self._tell(told)
            acquisitions.dead_modules.note_others(
                frozenset((it.key, it.latest.number) for it in heard.claims if it.place != self._place),
                self._host.now(),
            )
            # Machines that lack different ports must not mask the whole detector between them.
            is_enough_left = len(heard.dead_ports) <= (1 - LEAST_SHARE) * self._n_ports
            self.dead_ports = heard.dead_ports if dead is not None and is_enough_left else None

    async def _settle(self, key: str, recent: Mapping[str, Seen], is_pressed: Callable[[], bool]) -> None:
        began_at, ballot = self._host.now(), 0
        while True:
            with suppress(Unreachable):
                own, previous = self._claim(key, recent[key]), self._previous(recent)
                origin = own.arrived_at - own.doubt_s - max(own.first.times_s.values())
                within_s = 1.01 * (self._host.now() - origin) + LATEST_S
                heard = await self._tell(TellClaims([*previous, own], ballot, within_s))
                self._is_counted &= not self._matching.has_missed_ends(own, heard.claims)
                old = await self._old.ask(self._boards.old_gateways, recent[key])
                own = self._claim(key, recent[key])
                # The waits of acquisitions that follow each other quickly do not add up.
                waited_s = self._host.now() - max(own.arrived_at, began_at + _AWAIT_DEAD_S - _AWAIT_SILENT_S)
                waited_s = _AWAIT_SILENT_S if is_pressed() else waited_s
                if not (run := self._choice(own, heard.claims, old, recent[key], waited_s)):
                    ballot = 0
                elif not ballot:  # It chooses again, from what the boards answer when they promise.
                    ballot = (
                        self._highest_ballot // self._matching.stride + 1
                    ) * self._matching.stride + self._place
                    continue
                elif heard.highest_ballot == ballot:
                    own = replace(
                        own, run=run, ballot=ballot, is_guess=self._matching.is_guess(own, heard.claims)
                    )
                    if (await self._tell(TellClaims([own], ballot))).highest_ballot == ballot:
                        break
            ballot = 0
            await asyncio.sleep(self._host.random.uniform(0, 2 * _ASK_EVERY_S))
        await self._notes.write({_RUN_FILE: {key: own.run}})
        self._settled[key], self._n_ends = own, own.n_ends + 1
        for forgotten in self._settled.keys() - recent.keys():
            del self._settled[forgotten]

    def _choice(
        self, own: Claim, claims: list[Claim], old: Sequence[SameAcquisition], seen: Seen, waited_s: float
    ) -> SharedRun | None:
        """None if it is better to wait."""
        if waited_s < _AWAIT_SILENT_S and self._matching.needs_next_frame(own, claims):
            return None
        if run := self._matching.run_of(own, claims):
            return run
        if (run := self._noted.get(seen.acquisition.key)) and all(it.run != run for it in claims):
            return run  # The boards have restarted too.
        firsts = [it.first_number for it in old if it.first_number is not None]
        run = self._matching.new_run(own, claims, firsts, max((it.highest_serial for it in old), default=0))
        if theirs := next((it.run for it in old if it.run and it.run.first_number <= own.first_number), None):
            is_same = theirs.first_number == run.first_number
            return replace(theirs, is_exact=is_same and run.is_exact, has_phase=run.has_phase)
        if min(firsts, default=own.first_number) < own.first_number and waited_s < _AWAIT_SILENT_S:
            return None  # That gateway is about to name the run.
        latest = max((it.run for it in claims if it.run), key=lambda it: it.serial, default=None)
        n_present = len({it.place for it in claims if it.run in (None, latest)})
        is_one_dead = latest and not latest.is_exact and n_present < self._matching.stride
        # A gateway of release 0.7 would not wait as long for this one.
        patience_s = _AWAIT_DEAD_S if is_one_dead or firsts else _AWAIT_SILENT_S
        return run if run.is_exact or waited_s >= patience_s else None

    async def _tell(self, told: TellClaims) -> Heard:
        heard = await self._boards.tell(told)
        self._highest_ballot = max(self._highest_ballot, heard.highest_ballot)
        if (last := next(reversed(self._settled.values()), None)) and not last.is_guess:
            others = (it for it in heard.claims if it.place != self._place and not it.is_guess)
            if counts := [it.n_ends + 1 for it in others if it.run == last.run]:
                # A machine can miss ends, but not make them up.
                self._n_ends, self._is_counted = max(self._n_ends, *counts), True
        return heard

    def _previous(self, recent: Mapping[str, Seen]) -> list[Claim]:
        """The latest claim that is settled, as it stands now."""
        if not (key := next(reversed(self._settled), None)) or key not in recent:
            return []
        settled, seen = self._settled[key], recent[key]
        return [replace(settled, latest=seen.latest, ended=seen.ended)]

    def _claim(self, key: str, seen: Seen) -> Claim:
        return Claim(
            self._place,
            key.replace("/", f"-{self._life:x}/"),
            seen.acquisition.acquisition_id,
            seen.acquisition.first_number,
            seen.was_set_back,
            seen.first,
            seen.latest,
            seen.arrived_at,
            seen.arrived_at - seen.published_after + self._delay_s,
            seen.ended,
            lead_s=seen.lead_s,
            number_due=seen.number_due,
            n_passed=seen.n_passed,
            n_ends=self._n_ends + seen.n_passed,
            is_counted=self._is_counted,
        )


def _in_run(message: Began | Ended | RingFrame, claim: Claim, run: SharedRun) -> Handed:
    if not isinstance(message, RingFrame):
        return type(message)(run.key)
    frame = replace(message, key=run.key, number=message.number + claim.first_number - run.first_number)
    if not run.is_exact:
        frame.warnings += (troubles.START_UNKNOWN,)
    if (claim.is_guess or not (run.is_exact and run.has_phase)) and frame.tag == NO_TAG:
        frame.tag = PHASE_UNKNOWN
    return frame
