import pytest

from beamloop.control.store.etcd.database import DOUBT_S
from beamloop.control.store.etcd.membership import Membership, Standing, Step, faster_than


def first_step(own, *others):
    membership = Membership(0.0)
    steps = ((tenth / 10, membership.next_step(own, list(others), tenth / 10)) for tenth in range(600))
    return next(((step, time) for time, step in steps if step), (None, None))


def test_a_disk_is_never_used_while_another_node_has_a_quorum():
    assert first_step(Standing("a", has_disk=True), Standing("b", running=True, voters=3)) == (Step.JOIN, 0)


@pytest.mark.parametrize("has_disk", [False, True])
def test_a_node_that_hears_nobody_does_nothing(has_disk):
    assert first_step(Standing("a", has_disk=has_disk)) == (None, None)


def test_disks_are_used_only_once_every_node_must_doubt_them():
    step, time = first_step(Standing("a", has_disk=True), Standing("b", running=True, has_disk=True))
    assert step is Step.RESUME and time > DOUBT_S


@pytest.mark.parametrize("doubted", [False, True])
def test_disks_are_used_at_once_if_all_three_nodes_say_that_they_doubt_them(doubted):
    others = Standing("b", running=True, has_disk=True, doubted=doubted), Standing("c")
    step, time = first_step(Standing("a", has_disk=True), *others)
    assert step is Step.RESUME and (time == 0 if doubted else time > DOUBT_S)


@pytest.mark.parametrize("third_answers", [False, True])
def test_a_voter_that_is_left_with_a_member_without_a_vote_soon_founds_anew(third_answers):
    voter = Standing("a", running=True, has_disk=True, revision=9)
    others = [Standing("b", running=True, has_disk=True, joining=True), *[Standing("c")] * third_answers]
    step, time = first_step(voter, *others)
    assert step is Step.FOUND and (time > 10 if third_answers else time < DOUBT_S)
    undoubting = Standing("a", running=True, has_disk=True, revision=9, doubted=False)
    assert first_step(undoubting, *others)[1] > 10


def test_a_member_that_was_left_without_a_vote_joins_the_new_founder_at_once():
    membership, own = Membership(0.0), Standing("b", running=True, has_disk=True, joining=True)
    membership.took(Step.JOIN, 0.0)
    assert membership.next_step(own, [Standing("a", running=True, has_disk=True, revision=9)], 2.4) is None
    assert membership.next_step(own, [Standing("a", running=True, voters=1)], 3.0) is Step.JOIN


def test_exactly_one_of_three_blank_nodes_founds_the_cluster_at_once():
    a, b, c = map(Standing, "abc")
    assert [first_step(a, b, c), first_step(b, a, c), first_step(c, a, b)] == [
        (Step.FOUND, 0),
        (None, None),
        (None, None),
    ]


def test_the_node_that_has_seen_most_founds_the_cluster_again():
    blank, behind = Standing("a"), Standing("b", running=True, has_disk=True, revision=5)
    ahead = Standing("c", running=True, has_disk=True, revision=9)
    assert first_step(blank, behind, ahead)[0] is first_step(behind, blank, ahead)[0] is None
    assert first_step(ahead, blank, behind)[0] is Step.FOUND


def test_a_lone_founder_gives_way_to_a_cluster_that_serves():
    lone = Standing("a", running=True, voters=1)
    assert first_step(lone, Standing("b", running=True, voters=2))[0] is Step.JOIN
    assert first_step(lone, Standing("b", running=True, voters=1))[0] is None


def test_a_member_that_caught_up_by_snapshot_and_takes_no_clients_is_restarted_once():
    membership, sponsor = Membership(0.0), [Standing("b", running=True, voters=3)]
    own = Standing("a", running=True, has_disk=True, has_snapshot=True)
    membership.took(Step.JOIN, 0.0)
    assert membership.next_step(own, sponsor, 1.1) is Step.RESTART
    membership.took(Step.RESTART, 1.1)
    assert membership.next_step(own, sponsor, 3.0) is None


@pytest.mark.parametrize(
    ("own_s", "other_s", "gives_way"), [(0.5, 0.01, True), (0.5, 0.3, False), (0.1, 0.001, False)]
)
def test_a_slow_node_gives_way_only_to_one_that_is_much_faster(own_s, other_s, gives_way):
    other = Standing("b", voters=3, stall_s=other_s)
    assert faster_than(Standing("a", voters=3, stall_s=own_s), [other, Standing("c")]) == [other] * gives_way
