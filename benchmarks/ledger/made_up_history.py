"""Writes the past of an old experiment, by repeating the old epochs of a young one that a real ledger has counted.

A ledger counts and judges about 70 short epochs a second, so five shifts would take it an hour. This takes minutes.
It writes the ledger's epoch store, and the records of old results in the edge nodes' logs.
The frames of those epochs are in no log.
"""

import re
from collections import Counter
from contextlib import closing

import msgspec
import numpy as np
from msgspec.structs import replace

from beamloop.ledger.counting.all_epochs import _PLACE, _Stored
from beamloop.ledger.counting.capture_clock import Place
from beamloop.ledger.counting.expiry_record import own_records
from beamloop.ledger.publishing import published, result_log
from beamloop.ledger.publishing.published_high_water import Progress
from beamloop.ledger.recovery.checkpointer import _Manifest
from beamloop.ledger.upkeep.loss_rescan import of_kind
from beamloop.model.records import Kind
from beamloop.model.results import Verdict
from beamloop.net.database import Database, sealed
from beamloop.net.disk import FolderDisk
from beamloop.net.epoch_store import _HEADER, BLOCK_ROWS, CHUNK_BYTES, FILE_NAME, _Header
from beamloop.storage.batchset import BatchSet
from beamloop.verdicts.shift.shift_evidence import _COUNTERS, Span
from benchmarks.ledger.made_up_agent import patiently

FIRST, PERIOD = BLOCK_ROWS, 5 * BLOCK_ROWS  # These epochs of the young experiment are repeated.
STEP = 3200  # An age is a multiple of this: whole periods, blocks and pages.
_SMALL = re.compile("digests of|first epochs of|kinds$|manifest$")  # Tables that have no row for each epoch.
encode, decode = msgspec.msgpack.encode, msgspec.msgpack.decode


def original_of(number):
    return FIRST + number % PERIOD


class History:
    def __init__(self, young_folder, agent, age):
        """`young_folder` is that of a ledger."""
        self._young, self._agent, self._age = Database(FolderDisk(young_folder), FILE_NAME), agent, age
        self._header = decode(self._young.read(*_HEADER), type=_Header)
        self._rows = {}  # By table and key.
        for portion in self._young.all_rows(1 << 20):
            for table, key, _ in portion:
                self._rows.setdefault(table, {})[key] = None
        keys = (name for name in self._header.sizes if name.startswith("set keys of "))
        self._mappings = [name.removeprefix("set keys of ") for name in keys]
        self._by_epoch = [
            name
            for name in self._mappings
            if not (name == "results" or "blocks of" in name or _SMALL.search(name))
        ]

    async def write(self, ledger_folder, log):
        rows = np.zeros(self._age, result_log._ROW)
        with closing(Database(FolderDisk(ledger_folder), FILE_NAME)) as database:
            for first in range(0, self._age, PERIOD):
                numbers = range(first, first + PERIOD)
                results = [self._published(number, rows) for number in numbers]
                for part in range(0, PERIOD, BLOCK_ROWS // 2):
                    some = results[part : part + BLOCK_ROWS // 2]
                    await patiently(log.save, _record_of(some, numbers.stop))
                database.add(
                    sealed("results", n, encode([its])) for n, its in zip(numbers, results, strict=True)
                )
                database.add(row for number in numbers for row in self._rows_of(number))
                database.commit()
            held = BatchSet.union(each.batches for each in (await log.holdings(10)).values())
            counted, end = of_kind(held, Kind.CONTROL_LOG), Place(1, self._agent.first_frame(self._age))
            manifest = _Manifest(Progress(counted, end, pixels_expired=end), int(rows["included"].sum()))
            database.add([*self._other_rows(rows), sealed("manifest", 0, encode(manifest))])
            database.commit()

    def _read(self, table, key):
        if self._rows[table][key] is None:
            self._rows[table][key] = self._young.read(table, key)
        return self._rows[table][key]

    def _published(self, number, rows):
        original, epoch = original_of(number), self._agent.epoch(number, closed=True)
        past = decode(self._read("results", original), type=list[result_log._Past])[-1]
        result = published.decode_result(past.result)
        frames, began_unix_s = epoch.first_frame - result.first_frame, epoch.frame_times[0][1]
        result = replace(
            result,
            version=number + 1,
            epoch=number,
            setting=epoch.setting,
            first_frame=epoch.first_frame,
            end_frame=epoch.end_frame,
            frame_times=epoch.frame_times,
            began_unix_s=began_unix_s,
            verdict=_moved(result.verdict, number),
            best_epoch=None,
        )
        rows[number] = result.version, result.edge.coverage.included, began_unix_s * (epoch.kind == "steady")
        windows = [
            replace(window, first_frame=window.first_frame + frames, end_frame=window.end_frame + frames)
            for window in published.decode_windows(past.windows[published.windows_key(original, 0)])
        ]
        return result_log._Past(
            encode(result), {published.windows_key(number, 0): encode(windows)}, BatchSet()
        )

    def _rows_of(self, number):
        original, epoch = original_of(number), self._agent.epoch(number, closed=True)
        for key in self._rows.get(pages := f"pages of {original}", ()):
            yield sealed(f"pages of {number}", key, self._read(pages, key))
        for table in self._by_epoch:
            if original not in self._rows.get(table, ()):
                continue
            value = self._read(table, original)
            if table == "entries":
                stored = decode(value, type=_Stored)
                value = encode(replace(stored, entries=replace(stored.entries, epoch=epoch)))
            elif table.endswith("spans"):
                span, began = decode(value, type=Span), epoch.frame_times[0][1]
                times = began, began + span.seconds
                value = encode(
                    replace(span, first_frame=epoch.first_frame, unix_s=times, setting=epoch.setting)
                )
            elif table.endswith("verdicts"):
                value = encode(_moved(decode(value, type=Verdict), number))
            yield sealed(table, number, value)

    def _other_rows(self, result_rows):
        """The blocks of paged columns, the few small tables, and the sets and columns."""
        sizes, blocks, totals = {}, self._age // BLOCK_ROWS, Counter()
        for table, rows in self._rows.items():
            if table.startswith("blocks of"):
                originals = (original_of(index * BLOCK_ROWS) // BLOCK_ROWS for index in range(blocks))
                for index, original in enumerate(originals):
                    if original in rows:
                        yield sealed(table, index, block := self._read(table, original))
                        if table.startswith("blocks of total of"):
                            parts = np.frombuffer(decode(block), np.int64)
                            totals[table.replace("blocks of", "column")] += parts.sum()
            elif _SMALL.search(table) and table in self._mappings:
                yield from (sealed(table, key, self._read(table, key)) for key in rows)
        for name, (row_bytes, size) in self._header.sizes.items():
            data = b"".join(self._read(name, key) for key in range(-(-size // CHUNK_BYTES)))
            first, period, count = FIRST, PERIOD, self._age
            if "blocks of" in name or "sums of" in name:
                first, period, count = FIRST // BLOCK_ROWS, PERIOD // BLOCK_ROWS, blocks
            if name == "column results":
                data = result_rows.tobytes()
            elif name == "column places":
                data = np.array([(1, self._agent.first_frame(n)) for n in range(count)], _PLACE).tobytes()
            elif name.startswith("column end of the old"):
                data = np.int64(self._age).tobytes()
            elif name.startswith("column unfilled rows of"):
                data = np.array([self._age, 0], np.int32).tobytes()
            elif name.startswith("column total of"):
                data = np.int64(totals[name]).tobytes()
            elif name.endswith("counters"):
                data = np.array(
                    [(np.frombuffer(data, _COUNTERS, 1)["changes"][0], count, 0)], _COUNTERS
                ).tobytes()
            elif not _SMALL.search(name):
                data = data.ljust((first + period) * row_bytes, b"\0")
                data = data[first * row_bytes : (first + period) * row_bytes] * (count // period)
            sizes[name] = row_bytes, len(data)
            for key, start in enumerate(range(0, len(data), CHUNK_BYTES)):
                yield sealed(name, key, data[start : start + CHUNK_BYTES])
        yield sealed(*_HEADER, encode(_Header(self._header.meaning, sizes)))


def _record_of(pasts, old_before):
    windows = {key: page for past in pasts for key, page in past.windows.items()}
    results = [msgspec.Raw(past.result) for past in pasts]
    return own_records(result_log.ResultRecord(results, BatchSet(), windows, old_before))


def _moved(verdict, number):
    return (
        verdict if verdict.against is None else replace(verdict, against=number - 2 if number >= 2 else None)
    )
