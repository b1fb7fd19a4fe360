"""How long each way of asking takes: the command line, the Python client over HTTP, and the dashboard's requests.

python -m benchmarks.viewing.interfaces

The first half has a real store and two API nodes in one process, with a scripted ledger that has published a whole
shift's epochs. The second runs against the demo.
"""

import json
import random
import subprocess
import sys
import tempfile
import time
from multiprocessing import get_context
from pathlib import Path

import numpy as np

import beamloop
from tests.api.support import Beamline, demo_process, free_address, read_until, wait_until

SHIFT_EPOCHS = 1400


def timed(name, action, right, repeats=200, pause_s=0.003):
    times_ms = []
    for _ in range(repeats):
        began = time.perf_counter()
        answer = action()
        times_ms.append(1000 * (time.perf_counter() - began))
        if not right(answer):
            sys.exit(f"{name} gave a wrong answer: {answer!r:.500}")
        time.sleep(pause_s)
    print(f"  {name:34} median {np.median(times_ms):7.1f} ms   slowest {max(times_ms):7.1f} ms", flush=True)


def command(*arguments):
    return subprocess.run(
        [sys.executable, "-m", "beamloop", *arguments], capture_output=True, text=True
    ).stdout


def reads(url, newest):
    with beamloop.connect(url) as client:
        timed("client.current()", client.current, lambda it: it.epoch == newest)
        timed(
            "client.epoch(any)", lambda: client.epoch(random.randrange(newest)), lambda it: it.epoch < newest
        )
        timed("client.epochs()", client.epochs, lambda it: len(it) == newest + 1, 30)
        version = client.current().version
        timed("GET cards?since=", lambda: client.get(f"cards?since={version - 1}"), bool)
        timed("GET timeline", lambda: client.get("timeline"), lambda it: it[-1]["epoch"] == newest, 30)
    status = ["status", "--url", url]
    timed(
        "beamloop status --json",
        lambda: command(*status, "--json"),
        lambda it: json.loads(it)["epoch"] == newest,
        5,
    )
    timed("beamloop status", lambda: command(*status), lambda it: f"epoch {newest}" in it, 5)
    timed("beamloop epochs", lambda: command("epochs", "--url", url), lambda it: it.count("\n") > newest, 3)


def on_the_demo(folder):
    url = free_address()
    with (
        demo_process(folder, url.split(":")[1], "--no-tour", cores=8) as demo,
        beamloop.connect(url) as client,
    ):
        read_until(demo, "yield")
        print("The demo:")
        for _ in range(3):
            timed(
                "client.steer()", lambda: client.steer(jet_um=random.uniform(8, 16)), lambda it: it.order, 1
            )
            client.wait_for_verdict(timeout_s=2)
            time.sleep(1)
        newest = client.current().epoch
        timed("client.compare()", lambda: client.compare(0, newest), lambda it: it.verdict.against == 0, 50)
        timed(
            "GET frames/1/any",
            lambda: client.get(f"frames/1/{random.randrange(3000)}"),
            lambda it: it["batch"],
            50,
        )
        for path in ("summary", "plots", "hit"):
            resource = f"epochs/{newest}/{path}"
            timed(
                f"GET {path}, made afresh",
                lambda r=resource: client.get(r),
                lambda it: it["epoch"] == newest,
                4,
                1.1,
            )
        reads(url, newest)


def serve_a_shift(folder, pipe):
    with Beamline(folder, apis=2) as beamline, beamloop.connect(beamline.ready().urls) as client:
        for epoch in range(100, SHIFT_EPOCHS + 1, 100):
            beamline.shown = {"epoch": epoch}
            wait_until(lambda: client.current().epoch == beamline.shown["epoch"])
        pipe.send(beamline.urls[0])
        pipe.recv()


def on_a_shift(folder):
    ours, theirs = get_context("spawn").Pipe()
    server = get_context("spawn").Process(target=serve_a_shift, args=(folder, theirs), daemon=True)
    server.start()
    print(f"{SHIFT_EPOCHS} epochs:")
    reads(ours.recv(), SHIFT_EPOCHS)
    ours.send("done")
    server.join()


if __name__ == "__main__":
    timed("python, doing nothing", lambda: subprocess.call([sys.executable, "-c", ""]), lambda it: it == 0, 5)
    timed("beamloop --help", lambda: command("--help"), lambda it: "steer" in it, 5)
    with tempfile.TemporaryDirectory() as scratch:
        on_a_shift(Path(scratch))
        on_the_demo(Path(scratch))
