"""Folders count as on different disks only if no disk lies below both."""

import os

import pytest

from beamloop.config.cluster import Node
from beamloop.net import devices
from beamloop.net.devices import device_of, disk_groups, disks_of, placed
from beamloop.net.disk import FolderDisk
from beamloop.net.one_disk import share_one_disk
from beamloop.storage.placement import archive_racks


@pytest.fixture
def mounted(tmp_path, monkeypatch):
    """Makes `tmp_path` seem to lie on this block device of a made-up sysfs, or to be mounted from this source."""
    blocks, numbers = tmp_path / "block", tmp_path / "numbers"
    for partition in "sda/sda1", "sda/sda2", "sdb/sdb1", "nvme0n2/nvme0n2p1":
        (blocks / partition).mkdir(parents=True)
        (blocks / partition / "partition").touch()
    for volume, parts in {"dm-0": ["sda/sda2"], "md0": ["sda/sda1", "sdb/sdb1"], "dm-1": ["md0"]}.items():
        (blocks / volume / "slaves").mkdir(parents=True)
        for part in parts:
            (blocks / volume / "slaves" / part.split("/")[-1]).symlink_to(blocks / part)
    numbers.mkdir()
    monkeypatch.setattr(devices, "BLOCK_DEVICES", numbers)
    monkeypatch.setattr(devices, "MOUNTS", tmp_path / "mountinfo")
    monkeypatch.setattr(devices, "PROCESSORS", tmp_path / "cpuinfo", raising=False)
    devices.PROCESSORS.write_text("flags : fpu avx2\n")

    def mount(source, kind="any", options="rw"):
        number = "{}:{}".format(*(part(tmp_path.stat().st_dev) for part in (os.major, os.minor)))
        if not source.startswith("/") and (blocks / source).exists():
            (numbers / number).symlink_to(blocks / source)
        devices.MOUNTS.write_text(
            f"1 0 8:1 / / rw - ext4 /dev/root rw\n2 1 {number} / {tmp_path} rw shared:1 - {kind} {source} {options}\n"
        )
        return tmp_path

    return mount


@pytest.mark.parametrize(
    ("source", "disks"),
    [
        ("sda", {"sda"}),
        ("sda/sda2", {"sda"}),
        ("dm-0", {"sda"}),
        ("dm-1", {"sda", "sdb"}),
        ("nvme0n2/nvme0n2p1", {"nvme0"}),
        ("tank/archive/one", {"tank"}),
        ("files.example:/export/one", {"files.example"}),
        ("//files.example/one", {"files.example"}),
    ],
)
def test_a_folder_is_traced_to_its_disks(mounted, source, disks):
    assert disks_of(FolderDisk(mounted(source)).device()) == disks


@pytest.mark.parametrize("hidden_by", ["hypervisor", "controller"])
def test_disks_that_may_be_one_count_as_one(mounted, tmp_path, hidden_by):
    if hidden_by == "hypervisor":
        devices.PROCESSORS.write_text("flags : fpu hypervisor avx2\n")
    else:
        (tmp_path / "block" / "driver").symlink_to(tmp_path / "megaraid_sas")
    one, other = (devices._disks_below(tmp_path / "block" / name) for name in ("sda", "sdb"))
    assert one & other


def test_a_file_system_in_memory_stands_for_itself(mounted, tmp_path):
    assert disks_of(device_of(mounted("tmpfs"))) == {str(tmp_path.stat().st_dev)}


def test_nodes_that_share_any_disk_form_one_group():
    named = {"a": "1@sda", "b": "2@sdb", "c": "3@sda+sdb", "d": "4@sdc", "unknown": ""}
    assert disk_groups(named) == {"a": "sda+sdb", "b": "sda+sdb", "c": "sda+sdb", "d": "sdc"}


def test_a_virtual_disk_shares_a_name_with_what_the_last_release_calls_it(tmp_path, monkeypatch):
    monkeypatch.setattr(devices, "PROCESSORS", tmp_path / "cpuinfo")
    devices.PROCESSORS.write_text("flags : hypervisor\n")
    assert "vda" in devices._disks_below(tmp_path / "vda")


@pytest.mark.parametrize(
    ("kind", "source", "kernels", "is_shared"),
    [
        ("nfs4", "files.example:/export", "ab", True),
        ("lustre", "10.0.0.1@tcp:/scratch", "ab", True),
        ("nfs4", "127.0.0.1:/", "ab", False),
        ("zfs", "tank/edge", "ab", False),
        ("ext4", "sda", "ab", False),
        ("ext4", "sda", "aa", True),
    ],
)
def test_a_file_server_and_a_machine_with_two_names_are_recognised(
    mounted, monkeypatch, tmp_path, kind, source, kernels, is_shared
):
    folder, named = mounted(source, kind), {}
    monkeypatch.setattr(devices, "BOOT_ID", tmp_path / "boot_id")
    for machine, kernel in zip(("one", "other"), kernels, strict=True):
        devices.BOOT_ID.write_text(kernel)
        named[machine] = placed(device_of(folder), machine)
    assert (len({*disk_groups(named).values()}) == 1) == is_shared


@pytest.mark.parametrize(
    ("address", "racks", "places"),
    [("192.0.2.1", ("", ""), 1), ("192.0.2.2", ("", ""), 2), ("192.0.2.1", "ab", 2)],
)
def test_archive_machines_on_one_file_server_under_two_names_hold_one_copy(mounted, address, racks, places):
    tier = [
        Node(name, "archive", f"{name}:1", rack=rack)
        for name, rack in zip(("one", "other"), racks, strict=True)
    ]
    named = {
        "one": device_of(mounted("files:/export", "nfs4", "rw,clientaddr=192.0.2.9,addr=192.0.2.1")),
        "other": device_of(
            mounted("files.example:/export", "nfs4", f"rw,clientaddr=192.0.2.9,addr={address}")
        ),
    }
    assert len({*archive_racks(tier, [], named).values()}) == places
    assert share_one_disk(tier, named) == (address == "192.0.2.1")
