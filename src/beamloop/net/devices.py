"""Which disks a folder lies on. Partitions, volumes and subvolumes of one disk are lost together.

A device is named `SCOPE/FILE_SYSTEM@DISK+DISK`. The disks' names mean something only within the scope, which is one
running kernel, or the network for a file server.
"""

import os
import re
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

BLOCK_DEVICES = Path("/sys/dev/block")
MOUNTS = Path("/proc/self/mountinfo")
PROCESSORS = Path("/proc/cpuinfo")
# Containers share it, and clones of one image do not.
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
NETWORK_FILE_SYSTEMS = re.compile(
    r"nfs\d?|cifs|smb3|lustre|gpfs|ceph|beegfs|panfs|wekafs|fuse\.(glusterfs|sshfs)"
)
# What these drivers show as several disks may be one.
HIDING_DRIVERS = {"aacraid", "arcmsr", "hpsa", "megaraid_sas", "mpi3mr", "smartpqi", "virtio-pci"}
_NETWORK = "the network"
_BEHIND = "behind "  # Begins the name of the one disk that such disks are taken for.


def device_of(folder: Path) -> str:
    """The name of the folder's file system and of the disks below it. A pool or a file server counts as one disk."""
    number, (kind, source, options) = folder.stat().st_dev, _mount(folder)
    name = f"{_scope_of(kind, source)}/{number}"
    block = _block_device(number)
    if (
        not block.exists() and Path(source).is_block_device()
    ):  # Each subvolume of btrfs has a number of its own.
        block = _block_device(Path(source).stat().st_rdev)
    if block.exists():
        return f"{name}@{'+'.join(sorted(_disks_below(block)))}"
    pool_or_server = re.match(r"(?://)?([^/]+?):?(/|$)", source)
    if pool_or_server and source not in ("tmpfs", "shm", "overlay", "none"):
        addresses = re.findall(r"(?:^|,)addr=([^,]+)", options)  # A server may have several names.
        return f"{name}@{'+'.join(sorted({pool_or_server[1], *addresses}))}"
    return f"{name}@{number}"


def file_system_of(folder: Path) -> str:
    """Its type, such as `ext4`."""
    return _mount(folder)[0]


def disks_of(device: str) -> set[str]:
    """The disks in a device's name. A file system whose disks are not known stands for itself."""
    return set(device.split("@", 1)[-1].split("+")) - {""}


def is_on_a_file_server(device: str) -> bool:
    return device.startswith(f"{_NETWORK}/")


def without_guesses(device: str) -> str:
    """A device that shares a disk with another only if that is certain, whatever a hypervisor or controller hides."""
    return "+".join(sorted(disk for disk in disks_of(device) if not disk.startswith(_BEHIND)))


def placed(device: str, machine: str) -> str:
    """The device of a node on the machine of this name, with names for its disks that hold across machines."""
    scope, has_scope, _ = device.partition("@")[0].partition("/")  # Release 0.7.0 gives none.
    places = [machine, scope] if has_scope else [machine]
    return "@" + "+".join(f"{disk} of {place}" for disk in sorted(disks_of(device)) for place in places)


def disk_groups(devices: Mapping[str, str]) -> dict[str, str]:
    """A name for each node's disks, which is the same for nodes that share any. Unknown devices are left out."""
    groups: list[set[str]] = []
    for disks in map(disks_of, devices.values()):
        apart = [group for group in groups if not group & disks]
        groups = [*apart, disks.union(*(group for group in groups if group & disks))]
    return {
        node: "+".join(sorted(group))
        for node, device in devices.items()
        for group in groups
        if group & disks_of(device)
    }


def _scope_of(kind: str, source: str) -> str:
    """A server that is reached through a tunnel on this machine has a name that other machines use for their own."""
    if NETWORK_FILE_SYSTEMS.fullmatch(kind) and not re.match(r"(//)?(localhost|127\.|\[::1])", source):
        return _NETWORK
    with suppress(OSError):
        return BOOT_ID.read_text().strip()
    return os.uname().nodename


def _block_device(number: int) -> Path:
    return BLOCK_DEVICES / f"{os.major(number)}:{os.minor(number)}"


def _disks_below(block: Path) -> set[str]:
    block = block.resolve()
    if (block / "partition").exists():
        return _disks_below(block.parent)
    below = {disk for part in block.glob("slaves/*") for disk in _disks_below(part)}
    return below or _names_of(block)


def _names_of(block: Path) -> set[str]:
    """All that a hypervisor or a RAID controller shows counts as one disk, as do the namespaces of an NVMe drive."""
    own = re.sub(r"^(nvme\d+)n\d+$", r"\1", block.name)  # Release 0.5.0 gives only this one.
    if "hypervisor" in PROCESSORS.read_text().split():
        return {own, f"{_BEHIND}the hypervisor"}
    if hiding := HIDING_DRIVERS & {(it / "driver").resolve().name for it in block.parents}:
        return {own, f"{_BEHIND}{min(hiding)}"}
    return {own}


def _mount(folder: Path) -> tuple[str, str, str]:
    """Of what is mounted where the folder lies: its type, its source such as `server:/data`, and its options."""
    mounts, folder = {}, folder.resolve()
    for line in MOUNTS.read_text(errors="surrogateescape").splitlines():
        fields = line.split(" ")
        kind, source, options = fields[fields.index("-") + 1 :][:3]
        mounts[Path(fields[4].replace(r"\040", " "))] = kind, source, options
    return next((mounts[it] for it in (folder, *folder.parents) if it in mounts), ("none", "none", ""))
