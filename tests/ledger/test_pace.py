"""The dispatcher gives way while its event loop is full, and only then."""

from beamloop.ledger.indexing.dispatch_limit import LEAST_HITS_HZ, MOST_HITS_HZ, DispatchLimit


def rounds(pace, lateness_s):
    for late_s in lateness_s:
        pace.begin_round(0.01 + late_s, late_s)
    return pace.hits_hz


def test_long_steps_with_idle_time_between_them_do_not_slow_it():
    assert rounds(DispatchLimit(), [0.09, 0.02, 0.008] * 50) == MOST_HITS_HZ


def test_a_loop_that_is_never_idle_slows_it_within_a_second_and_not_for_good():
    assert rounds(pace := DispatchLimit(), [0.04] * 20) == LEAST_HITS_HZ
    assert rounds(pace, [0.0] * 100) > 20_000
