"""Clock times in the history of a shift, in the terminal and in the report."""

import csv
import io
import time

import pytest
from msgspec.structs import replace
from rich.console import Console

from beamloop.adapters.export.tables import write_csv, write_report
from beamloop.api.history import LOOKS, history
from beamloop.api.timeline import timeline
from beamloop.cli._render import EpochTable, result_line, result_view
from beamloop.cli.steer import parse_moves
from beamloop.model.results import Interval, JetStep
from tests.api.shift import RATE_HZ, START_UNIX_S, dated, pages, shift
from tests.api.support import make_result, make_verdict


@pytest.fixture(autouse=True)
def _two_hours_east():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "EET-2")
        time.tzset()
        yield
    time.tzset()


def printed(view):
    console = Console(width=140, file=io.StringIO())
    console.print(view)
    return console.file.getvalue()


def points_of(stays_s, from_s, to_s):
    epochs, read = list(shift(stays_s)), []

    def page_of(number, page):
        read.append((number, page))
        return pages(epochs[number][1]).get(page, [])

    results = {result.epoch: result for result, _ in epochs}
    return history(results, page_of, RATE_HZ, START_UNIX_S + from_s, START_UNIX_S + to_s), read


def test_a_short_span_has_every_steady_second_at_its_clock_time():
    points, _ = points_of([40, 2, 40], 10, 60)
    seconds = [*range(10, 40), 41, 42, *range(44, 60)]
    assert [point.unix_s - START_UNIX_S for point in points] == [second + 0.5 for second in seconds]
    assert (points[0].hit_rate, points[0].yield_) == (0.3, 0.15)


@pytest.mark.parametrize("stays_s", [[60] * 700, [42_700]])
def test_a_whole_shift_is_sampled_from_end_to_end_with_bounded_work(stays_s):
    points, read = points_of(stays_s, 0, 42_700)
    assert 0.9 * LOOKS < len(points) <= len(read) <= LOOKS + 1
    assert points[0].unix_s < START_UNIX_S + 120 < START_UNIX_S + 42_500 < points[-1].unix_s


def test_an_epoch_at_another_rate_has_its_true_times_in_the_history_the_timeline_and_the_tables(tmp_path):
    result, windows = next(iter(shift([60])))
    results = {0: replace(result, rate_hz=RATE_HZ / 8)}
    points = history(
        results, lambda _, page: pages(windows).get(page, []), RATE_HZ, START_UNIX_S + 400, START_UNIX_S + 424
    )
    assert [point.unix_s - START_UNIX_S for point in points] == [404, 412, 420]
    (stretch,) = timeline(results, lambda _, last: windows[-last:], RATE_HZ, span_s=600)
    assert (stretch.start_s, stretch.seconds[-1].at_s) == (-480, -4)
    write_csv([results[0]], RATE_HZ, tmp_path / "epochs.csv")
    write_report([results[0]], RATE_HZ, tmp_path / "report.html")
    (row,) = csv.DictReader((tmp_path / "epochs.csv").read_text().splitlines())
    assert float(row["seconds"]) == 480
    assert "in 8.0 minutes of beam" in (tmp_path / "report.html").read_text()


def test_the_table_and_the_report_give_local_clock_times(tmp_path):
    results = [result for result, _ in shift([69, 5])]
    assert printed(EpochTable(results)).splitlines()[3].split()[:2] == ["2", "10:01:10"]
    write_report(results, RATE_HZ, tmp_path / "report.html")
    assert "<td>10:01:10</td>" in (tmp_path / "report.html").read_text()
    write_csv(results, RATE_HZ, tmp_path / "epochs.csv")
    rows = list(csv.DictReader((tmp_path / "epochs.csv").read_text().splitlines()))
    assert rows[2]["began"] == "2027-01-15T10:01:10+0200"


def test_the_terminal_gives_a_verdicts_basis_and_the_steps_of_the_jet():
    verdict = replace(make_verdict(0), detail="It is within 30%.", frames=4200)
    steps = (
        JetStep("yield", 1000, Interval(0.5, 0.4, 0.6), START_UNIX_S + 10),
        JetStep("hit_rate", 2000, Interval(1.4, 1.2, 1.6), START_UNIX_S + 20),
    )
    result = make_result(epoch=2, verdict=verdict, jet_steps=steps, **dated(START_UNIX_S))
    panel = printed(result_view(result, make_result()))
    assert "from 4,200 frames, at 95% confidence" in panel
    for text in (panel, result_line(result).plain):
        assert "It is within 30%." in text
        assert "yield halved at 10:00:10, and nothing was moved" in text
        assert "hit rate rose by 40% at 10:00:20" in text


def test_the_terminal_shows_a_moving_motor_where_it_is():
    moving = make_result(kind="transition", cause="c1", setting={"jet_um": 50.0}, readback={"jet_um": 12.5})
    assert (
        "jet_um=12.5" in result_line(moving).plain and "→" not in result_line(moving).plain
    )  # As after a stop.
    moving = replace(moving, targets=moving.setting)
    assert "jet_um=12.5 → 50" in printed(result_view(moving, None))
    assert "jet_um=? → 50" in result_line(replace(moving, readback={})).plain


def test_the_terminal_reads_a_typographic_minus_and_drops_no_character():
    minus = "\N{MINUS SIGN}"
    assert parse_moves([f"a={minus}12", "b=1_5", f"c{minus}=2"]) == ({"a": -12, "b": "1_5"}, {"c": -2})
