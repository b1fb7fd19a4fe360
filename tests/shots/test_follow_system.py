"""`export --follow` on real processes: whatever is killed, and however late a hit comes, each is in one part."""

import hashlib
import json
import shutil
import subprocess
import sys

import h5py
import numpy as np
import pytest
from msgspec.structs import replace

from beamloop.adapters.export.closed_parts import WRITTEN, ClosedParts
from beamloop.config.file import write_cluster
from beamloop.errors import InputError
from beamloop.sim.scenario import Sample, Scenario
from beamloop.storage.batchset import BatchSet
from tests.api.support import wait_until
from tests.shots.rig import Rig

METADATA = {"proposal": "p2027-114", "team": ["A. Über", "B"], "shift": 2}
FOLLOW = "export", "--follow", "--every", "1", "--on-part", "sh -c 'echo $0 >> handed_on' {}"
# It ends between a part's record and its name, or before its record.
DIES = """
import os, sys
from beamloop.adapters.export import closed_parts
from beamloop.cli.main import main
setattr(closed_parts, sys.argv[1], lambda *_: os._exit(9))
main(sys.argv[2:])
"""


def frames_in(parts):
    frames = []
    for path in parts.glob("[0-9]*/**/*.cxi"):
        with h5py.File(path) as file:
            own = file["entry_1/beamloop"]
            frames += own["frame"][()].tolist()
            assert np.array_equal(own["values/x_um"], own["frame"][()] / 4)
    return sorted(frames)


def check_manifest(folder):
    manifest = json.loads((folder / "manifest.json").read_text())
    for file in manifest["files"]:
        content = (folder / file["path"]).read_bytes()
        assert (file["size_bytes"], file["sha256"]) == (len(content), hashlib.sha256(content).hexdigest())
    assert manifest["metadata"] == METADATA and [it["epoch"] for it in manifest["epochs"]] == [0]
    return {it["path"] for it in manifest["files"]}


@pytest.mark.system
def test_each_hit_is_in_one_part_and_each_part_is_handed_on_once(tmp_path):
    parts, sent = tmp_path / "export/parts", set()
    with Rig(tmp_path, Scenario(sample=Sample(hit_prob=0.3)), {"x_um": "float"}, edge=3) as rig:
        write_cluster(replace(rig.cluster, metadata=METADATA), rig.cluster_file)
        truth = rig.truth.frames(0, 500)

        def send(first, end):
            rig.send(truth[first:end], {"x_um": np.arange(first, end) / 4}, block=16)
            sent.update(truth["frame"][first:end][truth["crystals"][first:end] > 0].tolist())

        send(0, 100)
        for step in "put", "rename_durably":
            assert subprocess.call([sys.executable, "-c", DIES, step, *FOLLOW], cwd=tmp_path) == 9
        assert not frames_in(parts)
        with subprocess.Popen(rig.command(*FOLLOW), cwd=tmp_path) as follower:
            try:
                send(200, 300)
                wait_until(lambda: frames_in(parts) == sorted(sent), 120)
                rig.kill("edge0")
                send(50, 250)  # Some again, and some late.
                wait_until(lambda: frames_in(parts) == sorted(sent), 120)
                records = tmp_path / "export/.progress/parts"
                wait_until(lambda: len([*records.glob("*.handed-on")]) == len([*records.glob("*.json")]))
            finally:
                follower.kill()
        shutil.move(parts / "000001", moved := tmp_path / "taken/000001")
        rig.start("edge0")
        send(280, 500)
        rig.settled()
    assert "all its hits are in" in rig.run(*FOLLOW)
    shutil.move(moved, parts)
    assert frames_in(parts) == sorted(sent)
    folders = sorted(parts.glob("[0-9]*"))
    assert (tmp_path / "handed_on").read_text().split() == [*map(str, folders)]
    for folder in folders:
        assert check_manifest(folder) == {it.name for it in folder.iterdir()} - {"manifest.json"}
    rig.run("export", "--format", "nxmx")
    assert {"epoch_0000.cxi", "epoch_0000.nxs", "epochs.csv"} <= check_manifest(tmp_path / "export")
    with h5py.File(tmp_path / "export/epoch_0000.nxs") as master:
        assert master["entry/experiment_identifier"][()].decode() == METADATA["proposal"]


def test_parts_whose_records_were_deleted_are_not_written_again(tmp_path):
    (parts := ClosedParts(tmp_path)).new_draft()
    parts.close(np.zeros(1, WRITTEN), BatchSet())
    shutil.rmtree(tmp_path / ".progress")
    with pytest.raises(InputError, match="would be repeated"):
        ClosedParts(tmp_path)
