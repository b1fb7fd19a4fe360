"""Ways to move checksummed frames of 8 MiB over loopback TCP, without the rest of the edge.

    python journal/experiments/frame_transport.py

journal/edge-throughput.md has the results, and why the plain one is used.
"""

import ctypes
import fcntl
import multiprocessing
import os
import socket
import time
from typing import NamedTuple

import numpy as np
import xxhash

FRAME_BYTES, PAIRS, SECONDS = 8 << 20, 7, 1.0
LIBC = ctypes.CDLL(None)


class Way(NamedTuple):
    congestion: bytes = b"reno"
    buffer_bytes: int = 0  # 0: the kernel chooses.
    chunk_bytes: int = (
        FRAME_BYTES  # Hashed and moved together. A smaller one needs the checksum after the payload.
    )
    splice: bool = False  # Lend the pages to the socket, and do not copy them.


WAYS = {
    "BBR": Way(congestion=b"bbr"),
    "Reno": Way(),
    "small buffers": Way(buffer_bytes=512 << 10),
    "small buffers, chunks": Way(buffer_bytes=512 << 10, chunk_bytes=256 << 10),
    "splice": Way(splice=True),
    "splice, chunks": Way(chunk_bytes=512 << 10, splice=True),
}


def lend(sock, pipe, chunk):
    address, left = chunk.ctypes.data, len(chunk)
    while left:
        piped = LIBC.vmsplice(pipe[1], (ctypes.c_size_t * 2)(address, left), 1, 0)
        address, left = address + piped, left - piped
        while piped:
            piped -= os.splice(pipe[0], sock.fileno(), piped)


def send(sock, way, pool, first):
    pipe, until = os.pipe(), time.monotonic() + SECONDS
    fcntl.fcntl(pipe[1], fcntl.F_SETPIPE_SZ, 1 << 20)
    while time.monotonic() < until:
        first, checksum = first + 1, xxhash.xxh3_64()
        for chunk in pool[first % len(pool)].reshape(-1, way.chunk_bytes):
            checksum.update(chunk)
            lend(sock, pipe, chunk) if way.splice else sock.sendall(chunk)
    sock.shutdown(socket.SHUT_WR)


def receive(sock, way, frames):
    frame = np.empty(FRAME_BYTES, np.uint8)
    while True:
        checksum = xxhash.xxh3_64()
        for chunk in frame.reshape(-1, way.chunk_bytes):
            if not sock.recv_into(chunk, 0, socket.MSG_WAITALL):
                return
            checksum.update(chunk)
        frame.max()  # Stands in for the reducer's pass.
        with frames.get_lock():
            frames.value += 1


def frames_per_s(way, pool):
    fork = multiprocessing.get_context("fork")
    frames, processes = fork.Value("i"), []
    for pair in range(PAIRS):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            ends = [socket.create_connection(listener.getsockname()), listener.accept()[0]]
        for end in ends:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, way.congestion)
            for option in (socket.SO_SNDBUF, socket.SO_RCVBUF) if way.buffer_bytes else ():
                end.setsockopt(socket.SOL_SOCKET, option, way.buffer_bytes)
        processes.append(fork.Process(target=send, args=(ends[0], way, pool, 13 * pair)))
        processes.append(fork.Process(target=receive, args=(ends[1], way, frames)))
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return round(frames.value / SECONDS)


if __name__ == "__main__":
    frame_pool = np.random.default_rng().integers(0, 256, (96, FRAME_BYTES), np.uint8)
    rounds = [[frames_per_s(way, frame_pool) for way in WAYS.values()] for _ in range(3)]
    for name, rates in zip(WAYS, zip(*rounds, strict=True), strict=True):
        print(f"{name}: {', '.join(map(str, rates))} frames/s")
