"""The Python client's own timer, in a process that another thread keeps busy."""

import sys
import threading
import time
from contextlib import closing

import pytest

from beamloop.api.client.current_result import CurrentResult
from tests.api.support import make_result


@pytest.fixture(scope="module")
def after_a_busy_spell():
    """The next result, when a thread has kept the interpreter until the last one was 1.2 s old."""
    current, began_s, usual_s = CurrentResult(None), time.monotonic(), sys.getswitchinterval()
    current.newest = lambda: current._accept(make_result(age_s=0.8), began_s)
    current._read_stream = lambda *_: None

    def compute():
        while time.monotonic() < began_s + 0.4:
            pass

    with closing(current.watch(600)) as results:
        next(results)
        sys.setswitchinterval(10)
        try:
            (busy := threading.Thread(target=compute)).start()
            return next(results)
        finally:
            sys.setswitchinterval(usual_s)
            busy.join()


def test_a_result_that_is_given_late_has_its_true_age(after_a_busy_spell):
    assert after_a_busy_spell.edge.stale and after_a_busy_spell.edge.age_s >= 1.2


@pytest.mark.xfail(strict=True, reason="No thread can wake while another keeps the interpreter.")
def test_a_result_is_given_as_stale_at_once_in_a_busy_process(after_a_busy_spell):
    assert after_a_busy_spell.edge.age_s < 1.05
