"""`export --follow` says what it lacks, goes on after a fault, and runs one command at a time."""

import asyncio
import os
import signal
import subprocess
import sys

import numpy as np
import pytest

from beamloop.adapters.export.closed_parts import WRITTEN, ClosedParts
from beamloop.adapters.export.part_command import PartCommand
from beamloop.sim.scenario import Event, Sample, Scenario
from beamloop.storage.batchset import BatchSet
from tests.api.support import wait_until
from tests.shots.rig import Rig
from tests.shots.test_follow_system import frames_in

# While the file `full` is there, the disk is full. Frame `bad` can never be written.
WITH_FAULTS = """
import os, sys
from beamloop.adapters.export import closed_parts, follow
from beamloop.cli.main import main
from beamloop.errors import InputError

def rename(*paths, rename=closed_parts.rename_durably):
    if os.path.exists("full"):
        raise OSError(28, os.strerror(28))
    rename(*paths)

async def write_once(self, part, found, write=follow.PartExporter.write_once):
    files = await write(self, part, found)
    if int(sys.argv[1]) in found.frames:
        raise InputError("No geometry fits.")
    return files

closed_parts.rename_durably, follow.PartExporter.write_once = rename, write_once
main(sys.argv[2:])
"""

HANDS_ON = """
import asyncio, pathlib, sys
from beamloop.adapters.export.part_command import ClosedParts, PartCommand

asyncio.run(PartCommand(ClosedParts(pathlib.Path(sys.argv[1])), sys.argv[2:]).finish())
"""


def rig_in(folder, *events):
    return Rig(folder, Scenario(sample=Sample(hit_prob=0.3), event=events), {"x_um": "float"}, edge=2)


def send(rig, first, end):
    """Returns the hits."""
    truth = rig.truth.frames(0, end)[first:]
    rig.send(truth, {"x_um": np.arange(first, end) / 4}, block=16)
    return truth["frame"][truth["crystals"] > 0].tolist()


@pytest.mark.system
def test_neither_an_unwritable_hit_nor_a_full_disk_ends_the_later_parts(tmp_path):
    parts, said = tmp_path / "export/parts", tmp_path / "said"
    with rig_in(tmp_path) as rig, said.open("w") as output:
        bad = send(rig, 0, 50)[0]
        command = [sys.executable, "-c", WITH_FAULTS, str(bad), "export", "--follow", "--every", "1"]
        with subprocess.Popen(command, cwd=tmp_path, stdout=output, stderr=output) as follower:
            try:
                wait_until(lambda: "No geometry fits" in said.read_text(), 120)
                (tmp_path / "full").touch()
                later = send(rig, 50, 150)
                wait_until(lambda: "No space left" in said.read_text(), 120)
                (tmp_path / "full").unlink()
                wait_until(lambda: {*later} <= {*frames_in(parts)}, 120)
            finally:
                follower.kill()
    assert len(frames := frames_in(parts)) == len({*frames}) and bad not in frames
    assert "Traceback" not in said.read_text()


def damage_both_copies(folder):
    for name in "edge0", "edge1":
        path = max(folder.glob(f"**/{name}/**/*.segment"), key=lambda it: it.stat().st_size)
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 3)
            file.write(bytes(path.stat().st_size // 4))


@pytest.mark.system
@pytest.mark.parametrize(("ledger_knows", "has_ice"), [(False, False), (True, False), (False, True)])
def test_it_fails_if_both_copies_of_some_hits_are_damaged(tmp_path, ledger_knows, has_ice):
    with rig_in(tmp_path, *[Event(kind="ice", frame_prob=0.5, hit_factor=1.0)] * has_ice) as rig:
        hits = send(rig, 0, 400)
        rig.settled()
        if ledger_knows:
            for name in "edge0", "edge1":
                rig.kill(name)
            damage_both_copies(tmp_path)
            for name in "edge0", "edge1":
                rig.start(name)

            def is_known():
                subprocess.run(rig.command("export", "--out", "plain"), cwd=tmp_path, capture_output=True)
                return rig.client.epoch(0).edge.pixels.lost

            wait_until(is_known, 120)
    if not ledger_knows:
        damage_both_copies(tmp_path)
    for _ in range(2):  # The second time, the nodes may no longer list those batches.
        done = subprocess.run(rig.command("export", "--follow"), cwd=tmp_path, capture_output=True, text=True)
        frames = list(frames_in(tmp_path / "export/parts"))
        assert len({*frames}) == len(frames) and set() < {*frames} & {*hits} < {*hits}
        assert has_ice or 0 < len(frames) < len(hits)  # Ice is exported too, and is not among `hits`.
        assert done.returncode and "all its hits" not in done.stdout and "Traceback" not in done.stderr


def test_a_new_export_waits_for_the_command_of_one_that_has_ended_and_does_not_repeat_it(tmp_path):
    (parts, jobs), go_on = (ClosedParts(tmp_path), tmp_path / "jobs"), tmp_path / "go on"
    for _ in range(2):
        parts.new_draft()
        parts.close(np.zeros(1, WRITTEN), BatchSet())
    script = f'echo begin >> "{jobs}"; until [ -e "{go_on}" ]; do sleep 0.05; done; echo end >> "{jobs}"'

    async def begin_and_end():
        running = asyncio.create_task(PartCommand(parts, ["sh", "-c", script]).run())
        await asyncio.to_thread(wait_until, jobs.exists)
        running.cancel()

    async def start_again():
        asyncio.get_running_loop().call_later(1.0, go_on.touch)
        await PartCommand(parts, ["sh", "-c", script]).finish()

    asyncio.run(begin_and_end())
    asyncio.run(start_again())
    assert jobs.read_text().split() == ["begin", "end"] * 2


def one_part_in(folder):
    (parts := ClosedParts(folder)).new_draft()
    parts.close(np.zeros(1, WRITTEN), BatchSet())
    return parts


def test_the_command_gets_the_functions_that_the_users_shell_exports(tmp_path, monkeypatch):
    monkeypatch.setenv("BASH_FUNC_module%%", "() { true; }")
    parts = one_part_in(tmp_path)
    asyncio.run(PartCommand(parts, ["bash", "-c", "module load crystfel"]).finish())
    assert parts.handed_on_mark(1).exists()


def test_a_command_that_outlasts_a_signal_to_the_whole_group_keeps_the_next_one_waiting(tmp_path):
    parts, jobs, go_on = one_part_in(tmp_path), tmp_path / "jobs", tmp_path / "go on"
    script = f'trap "" TERM; echo begin >> "{jobs}"; until [ -e "{go_on}" ]; do sleep 0.05; done; echo end >> "{jobs}"'

    async def start_again():
        asyncio.get_running_loop().call_later(1.0, go_on.touch)
        await PartCommand(parts, ["sh", "-c", script]).finish()

    first = [sys.executable, "-c", HANDS_ON, tmp_path, "sh", "-c", script]
    with subprocess.Popen(first, start_new_session=True) as export:
        wait_until(jobs.exists, 120)
        os.killpg(export.pid, signal.SIGTERM)
    asyncio.run(start_again())
    assert jobs.read_text().split() == ["begin", "end"]
