"""One run: load and faults, then calm until the cluster has settled. It gives the record that the checks read."""

import asyncio
import contextlib
import dataclasses
import gc
import math
import random
import time

from audit.changes import Changes
from audit.clients import HEALTHY, Clients
from audit.corrections import correct_often
from audit.detector import LANE_SHARES, Detector
from audit.earlier_lane import EarlierLane
from audit.exports import read_counts, read_crystals, read_data_sets, read_geometries
from audit.formats import store_formats
from audit.gateway import Gateway
from audit.instrument import Counter, Motors
from audit.merges import Merges
from audit.patterns import WEAK_THRESHOLDS, Patterns, geometry_text
from audit.runs import frames_in
from audit.scenes import Scenes
from audit.site import GEOMETRIES, REDUCTION_KNOBS, WINDOW_S
from audit.stays import stay_long
from audit.strangers import OTHER_FILE, WrongSender
from audit.trials import Trials
from audit.tunes import Tunes
from audit.watcher import Watcher
from beamloop.config.file import read_cluster
from beamloop.edge.lane import Lane
from beamloop.net.access import host_in

START_S, SETTLE_S = 150, 60
RECORDS_KEPT_S = 60


def _endings(commands):
    return {verb: [done.returncode, (done.stdout + done.stderr)[-1500:]] for verb, done in commands.items()}


async def _until(condition, timeout_s):
    end = time.monotonic() + timeout_s
    while time.monotonic() < end:
        if await condition():
            return True
        await asyncio.sleep(0.3)
    return False


class Session:
    def __init__(self, cluster, faults, options, http):
        def rng(purpose):
            return random.Random(f"{options.seed} {purpose}")

        self.cluster, self.options, self.rng = cluster, options, rng("mischief")
        self.retuning_rng, self.watcher = rng("retuning"), Watcher(cluster)
        self.rate_hz = cluster.settings["detector"]["rate_hz"]
        self.counter = Counter(rng("counter"), options.true_rate_hz or self.rate_hz, options.unseen_ends)
        self.motors = Motors(rng("motors"), cluster.lags_s, options.readings)
        self.gateway_rng, self.gateway = rng("gateway"), Gateway(cluster, self.counter, self.motors)
        patterns, self.person_rng = Patterns(options.seed, cluster.poison, options.weak), rng("person")
        self.detector = Detector(rng("detector"), patterns, self.counter, self.motors, options)
        self.clients = Clients(rng("clients"), http, cluster.urls)
        self.faults = faults(rng("faults"), cluster, self.clients)
        self.scenes = Scenes(rng("scenes"), self)
        self.trials = Trials(rng("trials"), self)
        self.tunes, self.merges = Tunes(rng("tunes"), self), Merges(self)
        self.stray = WrongSender("stray", cluster.file, patterns)
        self.foreign = WrongSender("foreign", cluster.folder / OTHER_FILE, patterns)
        self.changes, self.correcting_rng = Changes(rng("changes"), self), rng("corrections")
        self.harassing = True

    async def _restart_gateway(self):
        while self.options.restart_gateway and self.clients.steering:
            await asyncio.sleep(self.gateway_rng.uniform(1, 12))
            await self.gateway.reopen(self.gateway_rng.choice([0.01, 0.5, 3.0]))

    async def _strike(self):
        """Just as an order arrives, the agents fail and the gateway forgets it.

        It runs on the gateway's loop. From any other, the agent has mostly noted the answer by then.
        """
        while self.options.strike and self.harassing:
            self.motors.ordered.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await self.motors.ordered.wait()
                kind = self.gateway_rng.choice(self.options.strike)
                faults = [] if kind == "none" else [self.faults.interrupt(kind, "agent", 0.8)]
                await asyncio.gather(*faults, self.gateway.reopen(0.01))

    async def connect(self, stack):
        self._stack, self._every_lane = stack, []
        await stack.enter_async_context(self.gateway)
        await self.open_lanes()

    async def open_lanes(self):
        """They know only the cluster file, and take over from any earlier ones."""
        settings, detector, lanes = read_cluster(self.cluster.file), self.detector, []
        max_bytes = round(self.options.lane_mb * 2**20)
        for number in range(len(LANE_SHARES)):
            host, edges = host_in(settings, f"lane{number}"), settings.nodes("edge")
            callbacks = {"on_saved": detector.on_saved, "on_lost": detector.on_lost}
            threads = 0 if self.options.raw_lane and number == 1 else None
            if self.options.upgrade_from and number == 1:
                lane = EarlierLane(self.cluster, number, self.options, **callbacks)
            else:
                lane = Lane(host, edges, number, WINDOW_S, max_bytes=max_bytes, threads=threads, **callbacks)
            lanes.append(await self._stack.enter_async_context(lane))
        detector.lanes = lanes
        self._every_lane += lanes

    async def _all_ready(self):
        nodes = await self.clients.get("/nodes", 3)
        ours = [node for node in nodes or [] if node["name"] in self.cluster.roles]
        return ours and all(node["state"] in HEALTHY for node in ours)

    async def _mischief(self):
        while True:
            await asyncio.sleep(self.rng.expovariate(1 / 5))
            turn = self.motors.turn_by_hand
            self.rng.choice([turn, turn, turn, self.counter.arm, lambda: self.detector.fall_silent(2.0)])()

    async def _arm_often(self):
        while self.options.unseen_ends:
            await asyncio.sleep(self.rng.uniform(1, 8))
            if self.rng.random() < 0.5:
                self.detector.drop_frames(0.5)
                await asyncio.sleep(0.4)
            self.counter.arm()

    async def _leap(self):
        for _ in range(2 * self.options.leaps):
            await asyncio.sleep(self.options.seconds * self.rng.uniform(0.3, 0.45))
            self.counter.leap()

    def _stray_places(self):
        """Under a run that never begins, and far ahead of the counter."""
        arming = self.counter.armings[-1]
        frame = arming.captured(time.monotonic())
        return [(9999, frame), (arming.run or 1, frame + 10**9)]

    def _foreign_places(self):
        arming = self.counter.armings[-1]
        return [(arming.run or 1, arming.captured(time.monotonic()))]

    def _knobs(self):
        """Those that this run must change, with their values."""
        knobs = {"min_peaks": WEAK_THRESHOLDS[::-1]} if self.options.weak else {}
        knobs |= {"reload": [1]} if self.options.reload else {}
        return knobs | ({"geometry": GEOMETRIES[::-1]} if self.options.geometry else {})

    async def _meddle(self):
        """Turns a knob by hand just as a command arrives."""
        seen = 0
        while self.options.meddle:
            await asyncio.sleep(0.02)
            fresh, seen = self.clients.tries[seen:], len(self.clients.tries)
            if fresh and self.rng.random() < 0.4:
                await asyncio.sleep(self.rng.uniform(0, 0.1))
                self.motors.turn_by_hand()

    async def _settled(self):
        results = await self.clients.list_epochs()
        arming = self.counter.armings[-1]
        ends = {(result["run"], result["end_frame"]) for result in results or []}
        return (
            (arming.run, arming.captured(arming.ended)) in ends
            and all(result["state"] == "final" for result in results[:-1])
            and (results[-1]["state"] == "final" or not results[-1]["edge"]["coverage"]["captured"])
            and all(
                node["gauges"].get("backlog_batches") == 0
                for node in await self.clients.get("/nodes", 3) or []
                if node["role"] == "archive" and node["state"] != "retired"
            )
            and await self.faults.repaired()
        )

    async def load(self, group):
        clients, options = self.clients, self.options
        async with asyncio.timeout(START_S):
            await self.detector.lanes[0].ready()
        self.counter.arm()
        sending = group.create_task(self.detector.run())
        if not await _until(self._all_ready, START_S):
            raise TimeoutError(f"The cluster was not ready within {START_S} s.")
        self.counter.arm()
        loops = [
            self.detector.run,
            clients.poll_current,
            clients.poll_current,
            clients.poll_past,
            clients.poll_nodes,
            clients.stream,
            self.gateway.record_delays,
        ]
        loops += [clients.poll_glimpses] * options.glimpses + [self.merges.poll] * options.merge
        tasks = [sending, *(group.create_task(loop()) for loop in loops)]
        strikes = self.gateway.on_own_loop(self._strike())
        steering, mischief = [group.create_task(self._restart_gateway()), group.create_task(strikes)], []
        if options.astray:
            steering.append(group.create_task(self.stray.send(self._stray_places, lambda: self.harassing)))
        if options.strangers:
            steering.append(
                group.create_task(self.foreign.send(self._foreign_places, lambda: self.harassing))
            )
        if options.trials:
            steering.append(trials := group.create_task(self.trials.play()))
        elif options.tunes:
            steering.append(trials := group.create_task(self.tunes.play(options.tunes)))
        elif options.stays:
            steering.append(trials := group.create_task(stay_long(self)))
        elif options.scenes is None:
            steering += [group.create_task(clients.steer()) for _ in range(2)]
            if not options.no_retune:
                knobs = REDUCTION_KNOBS | self._knobs()
                steering.append(group.create_task(clients.retune(self.retuning_rng, knobs)))
            for knob, values in self._knobs().items():
                steering.append(group.create_task(clients.alternate(self.retuning_rng, knob, values)))
            if options.reindex:
                steering.append(group.create_task(correct_often(self.correcting_rng, clients)))
            if options.manual:
                steering.append(group.create_task(clients.attend(self.person_rng)))
            mischief = [
                group.create_task(loop())
                for loop in (self._mischief, self._meddle, self._arm_often, self._leap)
            ]
        else:
            steering.append(group.create_task(self.scenes.play()))
        with self.watcher:
            await asyncio.sleep(3)
            *_, meanwhile = await asyncio.gather(
                self.faults.run(options), self.changes.play(options.changes), self._export_meanwhile()
            )
            self.harassing = False
            if options.trials or options.tunes or options.stays:
                await trials
            for task in mischief:
                task.cancel()
            recovered = await _until(self._fresh, SETTLE_S)
        clients.steering = False
        self.counter.end()
        await asyncio.gather(*steering)
        await _until(self._all_offered, SETTLE_S)
        await asyncio.gather(*(lane.flush() for lane in self._every_lane))
        await asyncio.sleep(2)
        # An epoch awaits the pixels of a block that was given up for as long as a lane may keep a record.
        given_up_t = max((it["offered_t"] for it in self.detector.blocks if "lost" in it), default=-math.inf)
        awaited_s = max(given_up_t + RECORDS_KEPT_S - time.monotonic(), 0)
        settled = await _until(self._settled, awaited_s + SETTLE_S)
        if options.merge:
            await self.merges.finish()
        for task in tasks:
            task.cancel()
        return {"recovered": recovered, "settled": settled, "meanwhile": meanwhile}

    async def _export_meanwhile(self):
        """The results, and then what `export` and `audit` make of them, while the faults go on."""
        if self.options.export_at_s is None:
            return None
        await asyncio.sleep(self.options.export_at_s)
        results, out = await self.clients.list_epochs() or [], self.cluster.folder / "export-meanwhile"
        export, recount = await asyncio.gather(
            asyncio.to_thread(self.cluster.command, "export", "--out", str(out)),
            asyncio.to_thread(self.cluster.command, "audit"),
        )
        commands = _endings({"audit": recount, "export": export})
        return {"results": results, "commands": commands} | await asyncio.to_thread(read_counts, out)

    async def _fresh(self):
        result = await self.clients.get("/epochs/current")
        return result and not result["edge"]["stale"] and await self._all_ready()

    async def _all_offered(self):
        return not self.detector.delayed and all(arming.run is not None for arming in self.counter.armings)

    async def _frame_list(self, epoch, which):
        ranges, start = [], 0
        while start is not None:
            page = await self.clients.get(f"/epochs/{epoch}/frames/{which}?from_frame={start}", 5)
            if page is None:
                return None
            ranges, start = ranges + page["ranges"], page["next_frame"]
        return ranges

    async def _look_up_frames(self, final, lists):
        """A few frames of each epoch, with the first that it lists as missing and as lost."""
        answers = []
        for result, listed in zip(final, lists, strict=True):
            frames = frames_in(result)
            firsts = [ranges[0][0] for which in ("missing", "lost") if (ranges := listed[which])]
            for frame in [*frames[:1], *frames[-1:], *self.rng.sample(frames, min(2, len(frames))), *firsts]:
                answer = await self.clients.get(f"/frames/{result['run']}/{frame}", 5)
                answers.append({"key": [result["run"], frame], "epoch": result["epoch"], "answer": answer})
        return answers

    async def closing_questions(self):
        clients = self.clients
        final = await clients.list_epochs() or []
        lists = [
            {
                which: await self._frame_list(result["epoch"], which)
                for which in ("missing", "shed", "failed", "lost", "without-pixels")
            }
            | {"windows": await clients.read_windows(result["epoch"])}
            for result in final
        ]
        decisions = {}
        for attempt in list(clients.tries):
            command = attempt["command"]
            if (
                attempt["reply"]["status"] != "unknown"
                and command["id"] not in decisions
                and "by" not in command
            ):
                decisions[command["id"]] = None
                await clients.post(command)
        for command_id in {attempt["command"]["id"] for attempt in clients.tries}:
            decisions[command_id] = await clients.get(f"/commands/{command_id}", 5)
        return {
            "final": final,
            "lists": lists,
            "frames": await self._look_up_frames(final, lists),
            "decisions": decisions,
            "nodes": await clients.get("/nodes", 5),
            "unentitled": await clients.try_tokens(self.cluster.token("view")) if self.cluster.secure else [],
        }

    def observed(self):
        return {
            "armings": [dataclasses.asdict(arming) for arming in self.counter.armings],
            "rate_hz": self.rate_hz,
            "assignments": self.counter.assignments,
            "moves": [dataclasses.asdict(move) for move in self.motors.moves],
            "told": self.motors.told,
            "readings": self.motors.answers,
            "restarts": self.gateway.restarts,
            "gateway_delays": self.gateway.delays,
            "unreadable": self.scenes.unreadable,
            "blocks": self.detector.blocks,
            "faults": self.faults.log,
            "skipped": self.faults.skipped,
            "calm": self.faults.calm
            and not (self.options.restart_gateway or self.options.strike)
            and self.options.scenes is None
            and not (self.options.trials or self.options.tunes or self.options.leaps or self.options.merge),
            "trials": self.trials.log,
            "tunes": self.tunes.log,
            "merges": self.merges.log,
            "glimpsing": self.options.glimpses,
            "glimpses": self.clients.glimpses,
            "changes": self.changes.log,
            "retired": {},
            "stray": self.stray.blocks,
            "foreign": self.foreign.blocks,
            "other": None,
            "alarms": sorted(self.clients.alarms),
            "weak": self.options.weak,
            "scenes": self.scenes.log,
            "lags_s": self.cluster.lags_s,
            "beyond": self.options.beyond,
            "expect": self.options.expect,
            "poison": self.cluster.poison,
            "edges": [name for name, node in self.cluster.nodes.items() if node["role"] == "edge"],
            "keepers": self.cluster.named("edge", "archive"),
            "watched": self.watcher.watched,
            "stalls": self.watcher.stalls,
        } | {name: getattr(self.clients, name) for name in ("views", "windows", "tries", "errors", "outages")}


async def _export_without_a_node(cluster):
    """The exit code and the counts of an export while an edge node is dead, and of one that names that node."""
    name, exports = cluster.named("edge")[-1], {}
    await asyncio.to_thread(cluster.kill, name)
    for how, options in {"plain": [], "without": ["--without", name]}.items():
        out = cluster.folder / f"export-{how}"
        done = await asyncio.to_thread(cluster.command, "export", "--out", str(out), *options)
        exports[how] = {"code": done.returncode, "said": done.stderr[-600:], "counts": read_counts(out)}
    return exports


async def record_run(cluster, faults, options):
    # A full collection walks the whole record, which halts the gateway for up to 0.2 s.
    gc.set_threshold(*gc.get_threshold()[:2], 10**9)
    async with contextlib.AsyncExitStack() as stack:
        session = Session(cluster, faults, options, await stack.enter_async_context(cluster.connect()))
        await session.connect(stack)
        async with asyncio.TaskGroup() as group:
            supervisor = group.create_task(session.faults.supervise())
            record = await session.load(group)
            record |= await session.closing_questions()
            record["formats"] = await store_formats(cluster)
            for name in GEOMETRIES if options.geometry else []:
                (cluster.folder / name).write_text(geometry_text("edited.geom"))
            recount = await asyncio.to_thread(cluster.command, "audit")
            export = await asyncio.to_thread(
                cluster.command, "export", "--out", str(cluster.folder / "export")
            )
            supervisor.cancel()
        record["silent_exports"] = await _export_without_a_node(cluster) if options.silent_export else None
    record["commands"] = _endings({"audit": recount, "export": export})
    record |= read_counts(cluster.folder / "export")
    record["geometries"] = read_geometries(cluster.folder / "export")
    record["crystals"] = read_crystals(cluster.folder / "export")
    record["data_sets"] = read_data_sets(cluster.folder / "export")
    return record | session.observed()
