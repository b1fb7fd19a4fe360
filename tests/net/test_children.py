"""A child process whose parent has gone."""

import subprocess
import sys

import pytest

CHILD = """
import threading, time
from beamloop.net.children import serve
start = threading.Thread.start
threading.Thread.start = lambda self: (start(self), time.sleep(60))  # The machine is busy.
serve(lambda requests, reply: list(requests), own_session=False)
"""
IMPORTING = """
import time
from beamloop.net.children import serve
def answer(*_):
    try:
        time.sleep(60)
    except BaseException as error:
        raise ImportError("initialization failed") from error
import threading
start = threading.Thread.start
threading.Thread.start = lambda self: start(threading.Timer(0.2, self.run))
serve(answer, own_session=False)
"""


@pytest.mark.parametrize("child", [CHILD, IMPORTING], ids=["before it serves", "in an import"])
def test_a_child_that_is_dismissed_while_it_starts_prints_no_traceback(child):
    ended = subprocess.run([sys.executable, "-c", child], input=b"", capture_output=True, check=False)
    assert ended.stderr == b""
