"""A client that waits for a merge outlasts a change of the active ledger."""

from types import SimpleNamespace

import pytest

from beamloop.api.client import quality_client
from beamloop.errors import Unreachable


def test_a_wait_outlasts_a_takeover_and_no_wait_fails_at_once(monkeypatch):
    def request(_):
        if answer := next(answers):
            return answer
        raise Unreachable("The ledger is a standby.")

    working, done = (SimpleNamespace(state="working", indexed=5, dealt_with=n) for n in (0, 5))
    monkeypatch.setattr(quality_client, "decoded", lambda answer, _: answer)
    transport, answers = SimpleNamespace(request=request), iter([None, working, None, None, done, None, done])
    assert quality_client.merged(transport, 0, 60) is done
    with pytest.raises(Unreachable):
        quality_client.merged(transport, 0, 0)
