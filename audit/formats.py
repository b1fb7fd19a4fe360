"""The format number in the control store, which must be there again however often the store was rebuilt."""

import base64
import contextlib
import os
import shutil
import sqlite3
import tempfile

import aiohttp

from audit.clients import NO_ANSWER

EXPECTED = [["sqlite 1"], ["etcd 2"]]


async def _ask_member(socket):
    key = base64.b64encode(b"beamloop/format").decode()
    with contextlib.suppress(*NO_ANSWER):
        async with (
            aiohttp.ClientSession(connector=aiohttp.UnixConnector(str(socket))) as http,
            http.post("http://localhost/v3/kv/range", json={"key": key, "serializable": True}) as reply,
        ):
            entries = (await reply.json()).get("kvs", [])
            return [f"etcd {base64.b64decode(each['value']).decode()}" for each in entries]
    return None


def _read_sqlite(folder):
    """From a copy, since the store node keeps its file locked."""
    with tempfile.TemporaryDirectory() as copy:
        shutil.copytree(folder, copy, dirs_exist_ok=True)
        with contextlib.closing(sqlite3.connect(f"{copy}/control.sqlite")) as database:
            return [f"sqlite {database.execute('PRAGMA user_version').fetchone()[0]}"]


async def store_formats(site):
    """For each running store whose folder is on this machine, the formats that it names."""
    formats = {}
    for name in site.named("store"):
        if (site.data(name) / "control.sqlite").exists():
            formats[name] = _read_sqlite(site.data(name))
        for path in site.data(name).glob("etcd/*"):
            if path.is_socket():
                folder = os.open(path.parent, os.O_PATH)  # A socket's path may have only 107 bytes.
                try:
                    formats[name] = await _ask_member(f"/proc/self/fd/{folder}/{path.name}")
                finally:
                    os.close(folder)
    return formats


def the_store_names_its_format(record):
    for name, formats in record["formats"].items():
        if formats not in EXPECTED:
            yield f"{name} names the formats {formats}"


CHECKS = [the_store_names_its_format]
