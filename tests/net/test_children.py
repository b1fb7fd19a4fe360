"""A child process whose parent has gone."""

import subprocess
import sys

CHILD = """
import threading, time
from beamloop.net.children import serve
start = threading.Thread.start
threading.Thread.start = lambda self: (start(self), time.sleep(60))  # The machine is busy.
serve(lambda requests, reply: list(requests), own_session=False)
"""


def test_a_child_that_is_dismissed_while_it_starts_prints_no_traceback():
    ended = subprocess.run([sys.executable, "-c", CHILD], input=b"", capture_output=True, check=False)
    assert ended.stderr == b""
