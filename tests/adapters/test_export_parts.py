"""Exports that are divided, shared, killed, resumed and repeated, of a stored run. On real processes."""

import csv
import json
import shutil
import subprocess
import sys

import h5py
import pytest

from beamloop.science.formats.crystfel_stream import read_stream
from tests.releases.test_opening import RELEASES, expected, exported_hits, folder, run  # noqa: F401

pytestmark = [
    pytest.mark.system,
    pytest.mark.parametrize("folder", [it for it in RELEASES if "0.2.2" in it.name], indirect=True),
]
IN_SMALL_PARTS = """
import os, sys
from beamloop.adapters import audit
from beamloop.adapters.export import cxi, run
from beamloop.cli.main import main
run.PART_FRAMES = audit.PART_FRAMES = 40
audit.os.sched_getaffinity = lambda _: (0, 1)
close, lives = cxi.CxiWriter.close, iter(range(int(sys.argv[1])))
cxi.CxiWriter.close = lambda self: os._exit(9) if next(lives, None) is None else close(self)
main(sys.argv[2:])
"""
WITHOUT_FLOCK = """
import errno, types
from beamloop.adapters.export import folder
def refuse(*_):
    raise OSError(errno.ENOLCK, "No locks available")
folder.fcntl = types.SimpleNamespace(flock=refuse, LOCK_EX=0, LOCK_NB=0)
"""


def in_small_parts(folder, *arguments, dies_after_files=1000, first=""):  # noqa: F811
    command = [sys.executable, "-c", first + IN_SMALL_PARTS, str(dies_after_files), *arguments]
    return subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True)


def finished(process, code=0):
    printed, _ = process.communicate()
    assert process.returncode == code
    return printed


def stamps(out):
    return {path.name: path.stat().st_mtime_ns for path in out.glob("epoch_*")}


def assert_each_hit_once(out, expected):  # noqa: F811
    assert exported_hits(out) == expected["hits"]
    frames = []
    for path in out.glob("*.stream"):
        with read_stream(path) as stream:
            for chunk in stream:
                frames.append(chunk.fields["header/int/frame"])
                with h5py.File(out / chunk.filename) as file:
                    assert file["entry_1/beamloop/frame"][int(chunk.event[2:])] == int(frames[-1])
                    for key in "int/slot", "int/lane", "int/sent_tag", "float/monitor", "float/time_s":
                        stored = file[f"entry_1/beamloop/{key.partition('/')[2]}"][int(chunk.event[2:])]
                        assert str(stored) == chunk.fields[f"header/{key}"]
    assert sorted(frames) == sorted(expected["hits"]) and not list(out.rglob("*.unfinished"))


def test_the_table_keeps_the_epochs_of_earlier_exports(folder):  # noqa: F811
    for number in "20":
        run(folder, "export", "--epoch", number, "--no-pixels")
    with (folder / "export/epochs.csv").open() as file:
        assert [row["epoch"] for row in csv.DictReader(file)] == ["0", "2"]


def test_several_exports_share_the_parts_and_finish_what_a_killed_one_left(folder, expected):  # noqa: F811
    out, serve = folder / "export", [sys.executable, "-m", "beamloop", "experiment", "serve", "default"]
    with subprocess.Popen(serve, cwd=folder, stdout=subprocess.PIPE) as server:
        try:
            server.stdout.readline()
            run(folder, "export", "--epoch", "0")  # As if it had been short at that time.
            finished(in_small_parts(folder, "export", dies_after_files=2), 9)
            before = stamps(out)
            assert len(list(out.glob("*.cxi"))) == 2 and list(out.glob("*.unfinished"))
            for task in [in_small_parts(folder, "export") for _ in range(3)]:
                assert f"Wrote {len(expected['hits'])} hits" in finished(task)
            assert_each_hit_once(out, expected)
            kept = {name: stamp for name, stamp in before.items() if "unfinished" not in name}
            assert kept.items() <= stamps(out).items() and len(list(out.glob("*.cxi"))) > 5

            before, cut = stamps(out), max(out.glob("*.cxi"))
            cut.write_bytes(cut.read_bytes()[:-1])
            finished(in_small_parts(folder, "export"))
            assert {name for name, _ in stamps(out).items() - before.items()} == {
                cut.name,
                f"{cut.stem}.stream",
            }
            assert_each_hit_once(out, expected)
            assert json.loads(finished(in_small_parts(folder, "audit", "--json"))) == json.loads(
                run(folder, "audit", "--json")
            )
        finally:
            server.terminate()


def test_without_flock_a_task_may_fail_but_no_file_is_mixed_up(folder, expected):  # noqa: F811
    out, serve = folder / "export", [sys.executable, "-m", "beamloop", "experiment", "serve", "default"]
    with subprocess.Popen(serve, cwd=folder, stdout=subprocess.PIPE) as server:
        try:
            server.stdout.readline()
            for task in [in_small_parts(folder, "export", first=WITHOUT_FLOCK) for _ in range(3)]:
                task.communicate()
            finished(
                in_small_parts(folder, "export", first=WITHOUT_FLOCK)
            )  # It keeps all that has a receipt.
            assert_each_hit_once(out, expected)
        finally:
            server.terminate()


def test_a_short_export_fails_and_is_completed_later_and_never_made_shorter(folder, expected):  # noqa: F811
    def without_records():
        shutil.copytree(folder / "data", folder / "kept")
        for path in (folder / "data").glob("*/*.segment"):
            path.write_bytes(path.read_bytes()[: path.stat().st_size // 10])
            path.with_suffix(".parity").unlink(missing_ok=True)

    without_records()
    with pytest.raises(AssertionError, match="lack what no node could give"):
        run(folder, "export")
    shutil.rmtree(folder / "data")
    (folder / "kept").rename(folder / "data")
    run(folder, "export")
    assert_each_hit_once(folder / "export", expected)
    without_records()
    for path in folder.glob("export/.progress/0*.json"):  # As if the epochs had grown since.
        receipt = json.loads(path.read_text())
        receipt["basis"]["end_frame"] = -1
        path.write_text(json.dumps(receipt))
    run(folder, "export")
    assert_each_hit_once(folder / "export", expected)


def test_a_folder_that_is_exported_again_as_nxmx_gets_masters_and_keeps_them(folder, expected):  # noqa: F811
    out = folder / "export"
    run(folder, "export")
    assert list(out.glob("data_sets/*/crystfel.sh")) and not list(out.rglob("*.nxs"))
    (out / "epoch_0000.geom").unlink()  # That must not hinder the export of another epoch.
    run(folder, "export", "--epoch=2")
    run(folder, "export", "--format=nxmx", "--sensor=CdTe:0.75")
    min(out.glob("*.cxi")).unlink()
    assert f"Wrote {len(expected['hits'])} hits" in run(folder, "export")
    for path in out.glob("*.cxi"):
        with h5py.File(path) as cxi, h5py.File(path.with_suffix(".nxs")) as master:
            detector, frames = master["entry/instrument/detector"], master["entry/data/data"][()]
            trusted = (detector["underload_value"][()] <= frames) & (
                frames <= detector["saturation_value"][()]
            )
            assert (trusted == (cxi["entry_1/data_1/mask"][()] == 0)).all()
            assert detector["sensor_thickness"][()] == 0.75
