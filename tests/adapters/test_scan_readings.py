"""A scan's reading outlasts a stale moment, and fails only if the result stays stale."""

from itertools import repeat
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from beamloop.adapters.scans import Verdicts, devices
from beamloop.api.documents import Instrument
from beamloop.errors import Refused, Unreachable
from beamloop.model.results import Verdict
from tests.api.support import make_result

FRESH = replace(make_result(), verdict=Verdict())
STALE = replace(FRESH, edge=replace(FRESH.edge, stale=True))


class Client:
    def __init__(self, later):
        self.later = later

    def get(self, *_):
        return Instrument(100.0, {}, [])

    def watch(self, timeout_s):
        while True:
            yield FRESH

    def wait_for_verdict(self, *_, **__):
        self.later, latest = self.later[1:] or self.later, self.later[0]
        return latest


def test_a_reading_waits_for_a_fresh_result():
    verdicts = Verdicts(Client([STALE, FRESH]), least_s=0)
    assert verdicts.trigger().exception(30) is None
    assert verdicts.result == FRESH


def test_a_stall_at_the_end_of_its_time_costs_no_reading():
    verdicts = Verdicts(Client([STALE, STALE, FRESH]), least_s=0, most_s=0)
    assert verdicts.trigger().exception(30) is None
    assert verdicts.result == FRESH


@pytest.mark.parametrize(("jet_um", "is_read"), [(0.0, True), (1.0, False)])
def test_an_epoch_that_ends_without_a_change_of_setting_is_measured_again(jet_um, is_read):
    again = replace(FRESH, epoch=2, cause="hand", setting={"jet_um": jet_um})
    client, live = Client([replace(FRESH, state="closed"), again]), [FRESH, again]
    client.watch = lambda _, live=live: (it for it in repeat(live.pop(0)))
    verdicts = Verdicts(client, least_s=0)
    assert isinstance(verdicts.trigger().exception(30), Refused) != is_read
    assert verdicts.result == (again if is_read else None)


def test_a_reading_fails_if_none_comes(monkeypatch):
    monkeypatch.setattr(devices, "FRESH_WITHIN_S", 0.5)
    with pytest.raises(Unreachable, match="went stale"):
        raise Verdicts(Client([STALE]), least_s=0, most_s=0.5).trigger().exception(30)


@pytest.mark.parametrize(("options", "call"), [({}, "better"), ({"most_s": 10}, "undecided")])
def test_by_default_a_reading_outlasts_the_upset_that_its_verdict_waits_for(monkeypatch, options, call):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s, sleep=lambda _: None)
    monkeypatch.setattr(devices, "time", clock)

    def result():
        verdict = Verdict(FRESH.epoch + 1, yield_="better" if clock.now_s > 27 else "undecided", wait_s=25.5)
        return replace(FRESH, edge=replace(FRESH.edge, age_s=0.0), verdict=verdict)

    def wait_for_verdict(*_, timeout_s, **__):
        clock.now_s += timeout_s
        return result()

    client = Client([])
    client.watch, client.wait_for_verdict = lambda _: (it for it in [result()]), wait_for_verdict
    verdicts = Verdicts(client, **options)
    assert verdicts.trigger().exception(30) is None
    assert verdicts.result.verdict.yield_ == call
