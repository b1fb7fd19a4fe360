"""A detector's SIMPLON interface on loopback, which only tells the time."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.adapters.stream2 import date_of, detector_time


@contextmanager
def serving_time(text=lambda: date_of(detector_time()).isoformat(timespec="milliseconds")):
    """Gives its address."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if self.path == "/detector/api/1.8.0/status/time" else 404)
            self.end_headers()
            self.wfile.write(
                json.dumps({"access_mode": "r", "value": text(), "value_type": "string"}).encode()
            )

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
