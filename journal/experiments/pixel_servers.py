"""Blocking pixel processes beside one node, under the load of `benchmarks.storage.pixel_path`.

    python -m journal.experiments.pixel_servers --data /dev/shm --cores 8

Each lane has a server process on its machine, with no event loop. The lane reduces with the real reducer, and passes
real batches through shared slots. The server sends each to its partner on the other machine, and both write it into a
reused file, sync it and add it to the file's parity. The batch's table goes to the machine's one node, which stands for
the ordinary log and only appends and syncs it. Then the lane is answered. The archive's two servers get the batch from
memory over standard TLS, check it, and keep only a count.

It has no index, failover, repair or scrub, so its figures are the most that this design could reach. Afterwards the
archive must have counted every batch twice, and the newest batches are read back from both machines' files.
journal/logs-on-a-machine.md has the results.
"""

import argparse
import itertools
import mmap
import multiprocessing
import os
import queue
import random
import socket
import struct
import tempfile
import threading
import time
from collections import deque
from pathlib import Path

import numpy as np

from beamloop.config.file import read_cluster
from beamloop.deploy.layout import free_addresses, local_nodes
from beamloop.deploy.process import keep_freed_memory
from beamloop.model.records import BatchId
from beamloop.net.trust.credentials import make_credentials
from beamloop.science.reducer import reducer_for
from beamloop.sim.site import Secrets, write_site
from beamloop.storage.batch import HEADER_BYTES, Batch, Header
from beamloop.storage.segments import parity
from benchmarks.storage.pixel_path import (
    BLOCK_FRAMES,
    POOL_FRAMES,
    Beforehand,
    pool_of,
    prepare,
    script_for,
)

SLOTS, SLOT_BYTES, FILE_BYTES = 16, 16 << 20, 256 << 20
NUMBER = struct.Struct("<I")


def tcp_pair():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        ends = socket.create_connection(listener.getsockname()), listener.accept()[0]
    for end in ends:
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return ends


def fill(connection, view):
    """False if the other end has finished."""
    while view and (count := connection.recv_into(view)):
        view = view[count:]
    return not view


def checked_batches(connection):
    """Each is valid until the next is asked for."""
    buffer = memoryview(bytearray(SLOT_BYTES))
    while fill(connection, buffer[:HEADER_BYTES]):
        size_bytes = Header.unpack(buffer).size_bytes
        assert fill(connection, buffer[HEADER_BYTES:size_bytes]) and Batch.parse(buffer).pixels_intact()
        yield buffer[:size_bytes]


class ReusedFile:
    def __init__(self, path):
        self._descriptor, self._at, self._parity = os.open(path, os.O_RDWR | os.O_CREAT), 0, parity.Parity()
        self._newest = deque(maxlen=8)

    def write(self, data):
        if self._at + len(data) > FILE_BYTES:
            self._parity.pack()
            self._at, self._parity = 0, parity.Parity()
        assert os.pwrite(self._descriptor, data, self._at) == len(data)
        os.fdatasync(self._descriptor)
        self._newest.append((len(data), self._at))
        self._at += len(data)

    def protect(self, data):
        self._parity.add([data])

    def read_back(self):
        assert all(Batch.parse(os.pread(self._descriptor, *place)).pixels_intact() for place in self._newest)


class Stream:
    """One lane's batches, on their way through five processes. Each method is a thread's whole work."""

    def __init__(self, number, folder, options):
        self.number, self.machine = number, number % options.edges
        self._folder, self._options = folder, options
        self._slots = memoryview(mmap.mmap(-1, SLOTS * SLOT_BYTES))
        self._lane, self._server = socket.socketpair()
        self._partner, self._tables, self._link, self._archive = (tcp_pair() for _ in range(4))
        self._unarchived = queue.SimpleQueue()

    def _slot(self, slot):
        view = self._slots[slot * SLOT_BYTES :]
        return view[: Header.unpack(view).size_bytes]

    def reduce(self):
        options, (frames, info, is_hit) = self._options, pool_of(self._options, self.number)
        reducer = reducer_for(read_cluster(self._folder / "cluster.toml"))
        reducer = Beforehand(reducer, frames, info) if options.beforehand else reducer
        weights = np.linspace(1.5, 1, options.edges * options.lanes_per_edge)
        blocks_per_s = options.hits_per_s * options.edges * weights[self.number] / weights.sum()
        blocks_per_s /= is_hit.mean() * BLOCK_FRAMES
        free, in_slot, saved, counts = queue.LifoQueue(), {}, [], itertools.count()
        for slot in range(SLOTS):
            free.put(slot)

        def work():
            for count in counts:
                slot = free.get()
                due_s = count / blocks_per_s if blocks_per_s else time.monotonic() - began
                if due_s > options.warm_up_s + options.seconds:
                    free.put(slot)
                    break
                time.sleep(max(began + due_s - time.monotonic(), 0))
                block = slice(at := count * BLOCK_FRAMES % POOL_FRAMES, at + BLOCK_FRAMES)
                records, at = reducer.reduce(1, frames[block], info[block]), slot * SLOT_BYTES
                for part in Batch.of(BatchId(self.number, count), [records]).parts():
                    np.frombuffer(self._slots, "u1", len(part), at)[:] = np.frombuffer(part, "u1")
                    at += len(part)
                in_slot[slot] = is_hit[block].sum(), due_s
                self._lane.send(bytes([slot]))

        def listen():
            while answer := self._lane.recv(1):
                if answer[0] < SLOTS:
                    saved.append((*in_slot[answer[0]], time.monotonic() - began))
                else:
                    free.put(answer[0] - SLOTS)

        threading.Thread(target=listen, daemon=True).start()
        options.barrier.wait()
        began = time.monotonic()
        together([work] * max(options.cores // options.lanes_per_edge, 1))
        for _ in range(SLOTS):
            free.get()
        self._lane.shutdown(socket.SHUT_WR)
        return "saved", saved

    def save(self):
        file = ReusedFile(self._folder / f"first{self.number}")
        while slot := self._server.recv(1):
            self._partner[0].sendall(data := self._slot(slot[0]))
            table = data[: Header.unpack(data).table_end]
            self._tables[0].sendall(NUMBER.pack(len(table)) + table)
            file.write(data)
            assert self._partner[0].recv(1) and self._tables[0].recv(1)
            self._server.send(slot)
            file.protect(data)
            self._unarchived.put(slot[0])
        self._unarchived.put(None)
        for connection in self._partner[0], self._tables[0]:
            connection.shutdown(socket.SHUT_WR)
        file.read_back()

    def copy(self):
        file = ReusedFile(self._folder / f"second{self.number}")
        for data in checked_batches(self._partner[1]):
            file.write(data)
            self._partner[1].send(b"k")
            file.protect(data)
        file.read_back()

    def log_tables(self):
        size, connection = memoryview(bytearray(NUMBER.size)), self._tables[1]
        with (self._folder / f"tables{self.number}").open("ab", buffering=0) as file:
            while fill(connection, size):
                fill(connection, table := memoryview(bytearray(*NUMBER.unpack(size))))
                file.write(table)
                os.fdatasync(file.fileno())
                connection.send(b"k")

    def feed_archive(self):
        link = self._link[0]
        if self._options.archives:
            link = self._options.keys.dialling_tls.wrap_socket(link, server_hostname="127.0.0.1")
        while (slot := self._unarchived.get()) is not None:
            if self._options.archives:
                link.sendall(self._slot(slot))
            self._server.send(bytes([SLOTS + slot]))
        link.shutdown(socket.SHUT_WR)
        link.recv(1 << 16)  # To close with something unread would reset the connection.

    def archive_first(self):
        link, count = self._options.keys.listening_tls.wrap_socket(self._link[1], server_side=True), 0
        for data in checked_batches(link):
            self._archive[0].sendall(data)
            count += 1
        for connection in link, self._archive[0]:
            connection.shutdown(socket.SHUT_WR)
        return "archived", count

    def archive_second(self):
        return "archived", sum(1 for _ in checked_batches(self._archive[1]))


def together(jobs):
    results = []
    threads = [threading.Thread(target=lambda job=job: results.append(job())) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results


def run_process(role, machine, jobs, options):
    prepare(options, machine)
    keep_freed_memory()
    threading.excepthook = lambda failure: options.results.put([("failed", repr(failure.exc_value))])
    began_s = time.process_time()
    if role != "lane":
        options.barrier.wait()
    options.results.put([*filter(None, together(jobs)), (role, time.process_time() - began_s)])


def main(options, folder):
    addresses, fork = free_addresses(), multiprocessing.get_context("fork")
    write_site(folder, Secrets(script_for(options)), local_nodes({}, addresses), next(addresses))
    getattr(parity, "compile_parity", lambda: None)()
    streams = [Stream(number, folder, options) for number in range(options.edges * options.lanes_per_edge)]
    plan = [
        ("node", machine, [it.log_tables for it in streams[machine :: options.edges]])
        for machine in range(options.edges)
    ]
    for stream, before in zip(streams, streams[-1:] + streams, strict=False):
        plan.append(("lane", stream.machine, [stream.reduce]))
        plan.append(("server", stream.machine, [stream.save, stream.feed_archive, before.copy]))
        if options.archives:
            plan.append(("archive", None, [stream.archive_first, before.archive_second]))
    options.keys = make_credentials(folder / "keys")
    options.barrier, options.results = fork.Barrier(len(plan)), fork.Queue()
    for step in plan:
        fork.Process(target=run_process, args=(*step, options), daemon=True).start()
    found = []
    for _ in plan:
        found += options.results.get(timeout=300)
        assert "failed" not in dict(found), dict(found)["failed"]
    hits, due_s, saved_s = np.concatenate([value for key, value in found if key == "saved"]).T
    total = {
        key: sum(value for its, value in found if its == key) for key in ("server", "archive", "archived")
    }
    assert total["archived"] == 2 * len(hits) * bool(options.archives)
    timed = (saved_s > options.warm_up_s) & (saved_s <= options.warm_up_s + options.seconds)
    print(
        f"{hits[timed].sum() / options.seconds / options.edges:.0f} hits/s a machine;",
        "acknowledged p50 {:.0f}, p99 {:.0f} ms;".format(
            *1000 * np.percentile((saved_s - due_s)[timed], [50, 99])
        ),
        f"CPU ms a hit: server {1000 * total['server'] / hits.sum():.2f},",
        f"archive {1000 * total['archive'] / hits.sum():.2f}; checks passed",
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"side": 2048, "hits": 0.6, "seconds": 10.0, "hits-per-s": 0.0, "cores": 2, "edges": 2}
    defaults |= {"lanes-per-edge": 2, "archives": 2, "warm-up-s": 6.0, "seed": random.randrange(10**9)}
    for option, default in {**defaults, "data": tempfile.gettempdir()}.items():
        parser.add_argument(f"--{option}", type=type(default), default=default)
    parser.add_argument("--beforehand", action="store_true")
    parser.set_defaults(workers=1, viewers=0, set=[], all_cores=sorted(os.sched_getaffinity(0)))
    given = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=given.data) as name:
        main(given, Path(name))
