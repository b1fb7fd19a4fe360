"""How long each everyday command takes on the demo, from the start of its process, and when `enough` first answers.

python -m benchmarks.viewing.commands [SECONDS]

The demo first collects for SECONDS, so that the merge has something to catch up with. It takes eight cores.
"""

import statistics
import subprocess
import sys
import tempfile
import time
from threading import Thread

from tests.api.support import demo_process, free_address, read_until

COMMANDS = ("status", "status --check", "epochs", "compare 0 2", "note new nozzle", "log", "steer --stop")


def started(url, command):
    arguments = [sys.executable, "-m", "beamloop", *command.split(), "--url", url]
    return subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def timed(url, command):
    began = time.perf_counter()
    printed = started(url, command).communicate()[0]
    return None if "No such" in printed else time.perf_counter() - began


def main(collect_s):
    url = free_address()
    with (
        tempfile.TemporaryDirectory() as folder,
        demo_process(folder, url.split(":")[1], "--no-tour", cores=8) as demo,
    ):
        read_until(demo, "yield")
        Thread(target=demo.stdout.read, daemon=True).start()
        began = time.perf_counter()
        print(f"steer: {timed(url, 'steer jet_um=12 dilution=2'):.2f} s")
        time.sleep(3)
        for command in COMMANDS:
            if all(times_s := [timed(url, command) for _ in range(3)]):
                print(f"{command}: median {statistics.median(times_s):.2f} s, slowest {max(times_s):.2f} s")
        time.sleep(max(began + collect_s - time.perf_counter(), 0))
        began = time.perf_counter()
        with started(url, "enough") as enough:
            first = enough.stdout.readline()
            print(f"enough: first answer in {time.perf_counter() - began:.1f} s: {first.strip()}")
            enough.stdout.read()
        print(f"enough: last answer in {time.perf_counter() - began:.1f} s")


if __name__ == "__main__":
    main(float(sys.argv[1]) if sys.argv[1:] else 20.0)
