"""One metric's sums, in memory and in the node's folder. They are saved before they are shown."""

import msgspec
import xxhash

from beamloop.net.host import Host
from beamloop.user_metrics.sums import EpochSums

_FORMAT = 1  # The seed of each file's checksum. A file that fails it is ignored, and its epoch is done again.


class SavedSums:
    """All are of one version of the function. Files of another stay until their epochs are done again."""

    def __init__(self, host: Host, name: str) -> None:
        self.version = ""
        self.epochs: dict[int, EpochSums] = {}
        self._host, self._prefix = host, f"{name}."

    async def open(self) -> None:
        self.version, self.epochs = await self._host.offload(self._read_all)

    async def begin(self, version: str) -> None:
        await self._write("version", version.encode())
        self.version, self.epochs = version, {}

    async def put(self, sums: EpochSums) -> None:
        await self._write(f"{sums.epoch}.sums", msgspec.msgpack.encode(sums))
        self.epochs[sums.epoch] = sums

    async def _write(self, name: str, content: bytes) -> None:
        checksum = xxhash.xxh3_64_digest(content, _FORMAT)
        await self._host.offload(self._host.disk.replace, self._prefix + name, checksum, content)

    def _read_all(self) -> tuple[str, dict[int, EpochSums]]:
        disk = self._host.disk
        files = {name: disk.read(name) for name in disk.sizes() if name.startswith(self._prefix)}
        intact = {
            name: it[8:] for name, it in files.items() if it[:8] == xxhash.xxh3_64_digest(it[8:], _FORMAT)
        }
        version = intact.get(self._prefix + "version", b"").decode()
        found = (
            msgspec.msgpack.decode(it, type=EpochSums)
            for name, it in intact.items()
            if name.endswith(".sums")
        )
        return version, {sums.epoch: sums for sums in found if sums.version == version}
