"""What the client makes of a table's pieces."""

import msgspec
import numpy as np
import pytest

from beamloop.api.client import quality_client
from beamloop.api.client.shots_client import ShotCalls
from beamloop.api.client.transport import Answer
from beamloop.api.shots import _framed
from beamloop.errors import Unreachable
from beamloop.model.shot_documents import FramePiece, TableEnd
from beamloop.model.values import MISSING_INT

IDS = np.array([2**62 + 1, MISSING_INT, 2**62 + 3])
PIECE = FramePiece(0, 1, (), {"frame": ("<i8", np.arange(3).tobytes()), "pulse_id": ("<i8", IDS.tobytes())})


class Sent(ShotCalls):
    def __init__(self, *pieces):
        self._transport, self._body = self, b"".join(map(_framed, pieces))

    def request(self, _):
        return Answer(200, self._body, 0.0)


def test_large_ids_stay_exact_where_a_gap_becomes_nan_as_in_pandas():
    column = Sent(PIECE).frames()["pulse_id"]
    assert column.tolist() == [2**62 + 1, None, 2**62 + 3]
    assert column.filled(np.nan)[[0, 2]].tolist() == [2**62 + 1, 2**62 + 3]


def test_a_table_that_cannot_be_finished_raises_with_the_cause(monkeypatch):
    monkeypatch.setattr(quality_client, "_TAKEOVER_S", 0.0)
    with pytest.raises(Unreachable, match="edge0 is silent"):
        Sent(PIECE, TableEnd("edge0 is silent")).frames()


def test_a_table_names_the_nodes_whose_records_it_may_lack():
    with pytest.warns(UserWarning, match="silent nodes edge1"):
        Sent(msgspec.structs.replace(PIECE, silent=("edge1",))).frames()


def test_a_table_says_that_it_lacks_frames_without_an_epoch():
    with pytest.warns(UserWarning, match="no epoch yet"):
        Sent(msgspec.structs.replace(PIECE, lacks_newest=True)).frames()
