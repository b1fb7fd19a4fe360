"""Compressed frames whose counts have 64 bits."""

import numpy as np

from beamloop.science.formats.planes import Planes


def test_room_can_be_made_for_a_frame_that_is_too_wide_to_be_read_as_planes():
    planes = Planes((512, 512), np.uint64)
    assert not Planes.suit(planes.dtype, 8192)
