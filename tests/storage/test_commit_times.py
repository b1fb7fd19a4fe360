"""A node tells a slow sync from a disk that is short of bandwidth."""

import pytest

from beamloop.storage.commit_times import CommitTimes


def after_slow_commits(times, probe_s, now):
    for _ in range(3):
        times.committed(0.3, 0.3, now)
    assert times.begin_probe(now)
    times.end_probe(probe_s, now + probe_s)
    times.committed(0.3, 0.3, now + probe_s)
    return times.sync_alone_s(now + probe_s), times.saturated_lately(now + probe_s)


def test_a_disk_that_was_saturated_and_then_turns_slow_to_sync_is_told_apart_each_time():
    times = CommitTimes()
    assert after_slow_commits(times, 0.001, now=0) == (pytest.approx(0.001), True)
    assert after_slow_commits(times, 0.3, now=0.6) == (pytest.approx(0.3), False)
    assert not times.begin_probe(10)
    for _ in range(8):
        times.committed(0.002, 0.002, 11)
    assert times.sync_alone_s(11) < 0.01


def test_quick_commits_cost_no_probe():
    (times := CommitTimes()).committed(0.02, 0.02, 0)
    assert not times.begin_probe(0)
