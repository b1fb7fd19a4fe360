"""Fields of Stream V2 that no known detector sets so."""

import numpy as np

from beamloop.adapters.dectris.messages import parse_message
from beamloop.errors import InputError
from tests.adapters.stream2 import image, start


def test_a_start_whose_energy_is_unset_keeps_its_other_values():
    message = parse_message(start(incident_energy=0.0, saturation_value=30000))
    assert (message.saturation_value, message.header) == (30000, None)


def test_a_chunk_that_was_shuffled_in_another_size_is_unreadable():
    sent = image(0, np.ones((8, 8), "u4"), encoding="bslz4")
    assert isinstance(parse_message(sent.replace(b"bslz4\x04", b"bslz4\x01")).pixels, InputError)
