"""A script that watches through the Python client, on a thread, and a record of when this process stood still."""

import threading
import time

import beamloop


class Watcher:
    def __init__(self, site):
        self._site = site
        self._done = threading.Event()
        self.watched, self.stalls = [], []

    def __enter__(self):
        for target in (self._watch, self._tick):
            threading.Thread(target=target, daemon=True).start()
        return self

    def __exit__(self, *error):
        self._done.set()
        self.watched = [*self.watched, {"got_t": time.monotonic(), "result": None}]

    def _watch(self):
        site, watched = self._site, self.watched
        access = {"token": site.token("view"), "certificate": site.authority} if site.secure else {}
        with beamloop.connect(site.origins, **access) as client:
            for result in client.watch(timeout_s=86_400):
                edge = result.edge
                seen = {name: result[name] for name in ("version", "epoch", "run", "first_frame")}
                seen["edge"] = {"age_s": edge.age_s, "stale": edge.stale}
                seen["edge"]["coverage"] = {"captured": edge.coverage.captured}
                seen["remote"] = {"age_s": result.remote.age_s, "stale": result.remote.stale}
                watched.append({"got_t": time.monotonic(), "result": seen})
                if self._done.is_set():
                    return

    def _tick(self):
        while not self._done.is_set():
            due_t = time.monotonic() + 0.01
            time.sleep(0.01)
            if (woken_t := time.monotonic()) - due_t > 0.005:
                self.stalls.append([due_t, woken_t])
