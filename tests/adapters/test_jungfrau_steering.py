"""A JUNGFRAU's calibration is steered while its gateway runs. The reducers are real, and time is virtual."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.sls.dead_modules import keep_steering
from beamloop.control.steering import Steering
from beamloop.edge.sending.lane_reducer import LaneReducer
from beamloop.edge.sending.outbox import Outbox
from beamloop.model.commands import Command
from beamloop.model.records import Kind
from beamloop.science.calibration import Jungfrau
from beamloop.storage.segment import SEGMENT_SUFFIX, intact_batches
from tests.adapters.sls import CELL_15
from tests.adapters.test_jungfrau_stream import CALIBRATION, Hutch
from tests.control.test_reduction import GEOMETRY

PHOTONS, PHOTON_KEV = 2, 9
# The header's settings, the storage cell, the pedestal and the gain.
MODES = {"usual": (CELL_15, 15, 3000, 40), "cell": (3 << 8, 3, 1200, 40), "gain": (CELL_15 | 1, 15, 120, 100)}


class SteeredHutch(Hutch):
    """Every pixel of every frame has `PHOTONS`."""

    def __init__(self, folder):
        super().__init__()
        ones = np.ones_like(CALIBRATION.gain)
        for name, (_, cell, pedestal, gain) in MODES.items():
            Jungfrau(pedestal * ones, gain * ones, 1000 * PHOTON_KEV, cell).save(folder / f"{name}.npz")
        (folder / "g").write_text(GEOMETRY.replace("127", "1023").replace("-64", "-512"))
        detector = replace(self.cluster.detector, geometry="g", calibration="usual.npz")
        self.cluster, self.edge_options = replace(self.cluster, detector=detector, folder=str(folder)), {}

    def further_jobs(self, host, coordinator):
        return [keep_steering(host, self.cluster, lambda: coordinator.dead_ports, 256)]

    async def acquire_in(self, mode, count):
        settings, _, pedestal, gain = MODES[mode]
        pixels = np.full((256, 1024), pedestal + PHOTONS * PHOTON_KEV * gain, np.uint16)
        await self.acquire(count, how=lambda *_: {"detSpec3": settings, "pixels": pixels})

    async def steer(self, mode):
        host = self.world.host("operator")
        command = Command(id=mode, epoch=self.seen.current.epoch, set={"calibration": f"{mode}.npz"})
        reply = await Steering(host, self.cluster).submit(command, "tester")
        assert reply.status == "accepted", reply

    def photons(self, run):
        """The mean of each stored frame. A flat frame passes for pedestal drift."""
        files = (item for name in ("edge0", "edge1") for item in self.world.disks[name].snapshot().items())
        batches = (
            it for name, data in files if name.endswith(SEGMENT_SUFFIX) for _, it in intact_batches(data)
        )
        records = (batch.records() for batch in batches if batch.header.kind == Kind.FRAMES)
        return np.concatenate([it.rows["background"] + it.rows["offset"] for it in records if it.run == run])


@pytest.mark.parametrize("mode", ["cell", "gain"])
@pytest.mark.parametrize("reduced_by", ["lane", "edge node"])
def test_frames_that_wait_while_the_calibration_is_steered_away_get_no_wrong_photons(
    tmp_path, monkeypatch, mode, reduced_by
):
    hutch, hear = SteeredHutch(tmp_path), LaneReducer.hear
    if reduced_by == "lane":
        monkeypatch.setattr(Outbox, "reducer_behind", lambda *_: False)

    async def story():
        acquiring = asyncio.create_task(hutch.acquire_in("usual", 140))
        await asyncio.sleep(0.8)
        with monkeypatch.context() as busy:  # The gateway's threads take nothing, and it hears late.
            busy.setattr(Outbox, "take_to_reduce", lambda *_: None)
            busy.setattr(
                LaneReducer, "hear", lambda *news: asyncio.get_running_loop().call_later(0.2, hear, *news)
            )
            await hutch.steer(mode)
            await acquiring
        ((stored, captured),) = await hutch.counts_when_final()
        assert set(hutch.photons(hutch.runs[0]).round().tolist()) == {PHOTONS}
        assert 70 < stored < captured == 140
        assert {"cell": "storage cell 3", "gain": "normal gain mode"}[mode] in hutch.warnings

        await hutch.acquire_in(mode, 10)
        assert (await hutch.counts_when_final())[1] == [10, 10]
        assert set(hutch.photons(hutch.runs[1]).round().tolist()) == {PHOTONS}

    hutch.run(story)


@pytest.mark.parametrize("mode", ["cell", "gain"])
def test_a_change_between_acquisitions_loses_nothing(tmp_path, mode):
    hutch = SteeredHutch(tmp_path)

    async def story():
        await hutch.acquire_in("usual", 10)
        await hutch.counts_when_final()
        await hutch.steer(mode)
        await asyncio.sleep(1)
        await hutch.acquire_in(mode, 10)
        assert await hutch.counts_when_final() == [[10, 10]] * 2
        for run in hutch.runs:
            assert set(hutch.photons(run).round().tolist()) == {PHOTONS}

    hutch.run(story)


@pytest.mark.parametrize("dies_at", [0, 150])
def test_a_dead_module_gets_an_epoch_of_its_own_whose_frames_enter_verdicts(tmp_path, dies_at):
    hutch, pixels = SteeredHutch(tmp_path), np.full((256, 1024), 3000, np.uint16)

    def how(index, port):
        return None if port == 1 and dies_at <= index < dies_at + 500 else {"pixels": pixels}

    async def story():
        await hutch.acquire(count := dies_at + 1200, how=how)
        assert await hutch.counts_when_final() == [[count, count]]
        *_, dead, back = (result for result in hutch.results if result.kind == "steady")
        assert (dead.setting["dead_rows"], back.setting["dead_rows"]) == ("256-511", "none")
        assert dies_at + 200 < dead.first_frame < dies_at + 350
        assert back.edge.coverage.captured > 50
        assert "reduction: " not in " ".join(dead.warnings + back.warnings)

    hutch.run(story)
