"""The Python client against real API nodes."""

import numpy as np
import pytest

import beamloop
from beamloop.errors import InputError, Unreachable
from beamloop.model.results import Verdict
from tests.api.support import free_address, make_verdict, wait_until


def test_steer_then_wait_gives_the_verdict_of_the_epoch_after_the_move(client):
    assert client.steer(jet_um=np.float32(5)).status == "accepted"
    result = client.wait_for_verdict()
    assert (result.epoch, result.setting, result["verdict"]["yield"]) == (2, {"jet_um": 5.0}, "better")


def test_an_epoch_may_be_a_numpy_integer(client):
    assert client.steer(jet_um=5, epoch=np.int64(0)).status == "accepted"


def test_a_command_is_issued_against_the_epoch_that_the_caller_last_saw(beamline, client):
    client.current()
    with beamloop.connect(beamline.urls) as other:
        other.steer(jet_um=1)
        other.wait_for_verdict()
    reply = client.steer(jet_um=2)
    assert (reply.status, reply.epoch) == ("rejected", 2)
    client.current()
    assert client.steer(jet_um=2).status == "accepted"


def test_a_stop_reaches_the_newest_epoch_while_results_stand_still_unless_it_names_another(beamline, client):
    client.current()
    beamline.publishing = False
    beamline.shown["epoch"] = 1
    assert client.steer(stop=True, epoch=0).status == "rejected"
    assert client.steer(stop=True).status == "accepted"
    assert [request.command.epoch for request in beamline.received] == [0, 0, 1]


def test_each_command_names_the_one_before_it(beamline, client):
    first = client.steer(jet_um=1)
    client.wait_for_verdict()
    client.steer(step={"jet_um": 1})
    assert [request.command.after for request in beamline.received] == [None, first.id]


def test_a_command_whose_reply_is_lost_keeps_its_id_and_moves_once(beamline, client):
    beamline.replies_to_lose = 10**6
    assert client.steer(step={"jet_um": 1}, timeout_s=0).status == "unknown"
    beamline.replies_to_lose = 0
    assert client.retry().status == "accepted"
    assert client.steer(step={"jet_um": 1}, id=beamline.received[0].command.id).status == "accepted"
    assert len(beamline.received) > 2
    assert all(request.command == beamline.received[0].command for request in beamline.received)
    assert len(beamline.replies) == 1


@pytest.mark.parametrize("move", [{"jet_um": float("nan")}, {"jet_um": [1, 2]}, {"jet_um": object()}])
def test_a_value_that_is_no_number_is_never_sent(beamline, client, move):
    with pytest.raises(InputError):
        client.steer(move)
    assert not beamline.received


def test_an_undecided_verdict_is_returned_when_time_is_up(beamline, client):
    assert client.wait_for_verdict(timeout_s=0.1).verdict == Verdict()


def test_watch_moves_to_another_api_process_without_stepping_back(two_apis):
    with beamloop.connect(",".join([free_address(), *two_apis.urls])) as client:
        results = client.watch()
        versions = [next(results).version for _ in range(3)]
        two_apis.stop("api0")
        stopped_at = two_apis.version
        while versions[-1] < stopped_at + 3:
            versions.append(next(results).version)
        results.close()
    assert versions == sorted(versions)


def test_results_turn_stale_when_every_api_process_is_gone(beamline, client):
    results = client.watch()
    next(results)
    beamline.stop("api0")
    assert next(result for result in results if result.edge.stale).edge.age_s > 1
    assert client.current().edge.stale
    beamline.start("api0")
    assert any(not result.edge.stale for result in results)


def test_epochs_and_compare(beamline, client):
    beamline.shown = {"epoch": 4}
    wait_until(lambda: client.current().epoch == 4)
    assert [result.epoch for result in client.epochs()] == [0, 1, 2, 3, 4]
    assert [result.epoch for result in client.epochs(last=2)] == [3, 4]
    assert client.compare(0, 4).verdict == make_verdict(0, yield_="worse")
    with pytest.raises(InputError, match=r"no epoch 9\. The newest is 4"):
        client.epoch(9)


def test_a_cluster_that_is_not_running_is_named():
    address = free_address()
    with pytest.raises(Unreachable, match=address):
        beamloop.connect(address).current()


@pytest.mark.parametrize("url", ["", "ftp://host", "http://host:port", "http://a b"])
def test_a_malformed_address_is_refused(url):
    with pytest.raises(InputError, match="not an API address"):
        beamloop.connect(url)


def test_a_token_never_leaves_this_machine_unencrypted():
    with pytest.raises(InputError, match="unencrypted"):
        beamloop.connect("http://control.invalid:8750", token="secret")
    client = beamloop.connect("control.invalid:8750,localhost:8750", token="secret")
    assert client._transport._urls == ["https://control.invalid:8750", "http://localhost:8750"]
