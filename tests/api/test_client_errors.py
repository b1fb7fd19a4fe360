"""What the Python client makes of a path as people write it, and of an API that cannot decide."""

import pytest


@pytest.mark.parametrize("path", ["epochs/current", "/epochs/current", "/api/v1/epochs/current"])
def test_a_path_is_taken_as_the_manual_writes_it(client, path):
    assert client.get(path)["epoch"] == 0


def test_an_undecided_command_gives_the_reason_and_does_not_blame_the_address(beamline, client):
    client.current()
    beamline.stop("agent0")
    reply = client.steer(jet_um=1, timeout_s=0)
    assert reply.status == "unknown" and "agent0" in reply.reason
    assert "not beamloop's" not in reply.reason and "Check the address" not in reply.reason
