"""A simulated beamline on real processes, and the command line."""

import asyncio
import subprocess
import sys
import threading
from contextlib import contextmanager

from beamloop.deploy.layout import free_addresses
from beamloop.model.addresses import split_address
from beamloop.sim.demo import simulated_beamline
from tests.api.support import wait_until


@contextmanager
def running_beamline(scenario, folder):
    """Yields its URL."""
    urls, done = [], threading.Event()

    async def serve():
        async with simulated_beamline(scenario, folder, split_address(next(free_addresses()))[1]) as url:
            urls.append(url)
            await asyncio.to_thread(done.wait)

    (thread := threading.Thread(target=asyncio.run, args=(serve(),))).start()
    try:
        wait_until(lambda: urls or not thread.is_alive(), 300)
        yield urls[0]
    finally:
        done.set()
        thread.join()


def run(folder, *arguments):
    ran = subprocess.run(
        [sys.executable, "-m", "beamloop", *arguments], cwd=folder, capture_output=True, text=True
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr
    return ran.stdout
