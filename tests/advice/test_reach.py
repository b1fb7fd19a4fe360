"""Which earlier epochs an offer names."""

import msgspec
import pytest

from beamloop.advice.reach import Earlier, with_reach
from beamloop.advice.wording import APPLY, with_words
from beamloop.model.indexing import Reindex
from beamloop.model.results import Advice, GeometryAdvice, Measured
from beamloop.science.cell import Cell

CELL, NEARLY, OTHER = (Cell(edge, 60, 70).text() for edge in (50, 50.2, 55))


def advice(**offer):
    return Advice(9, "here", 200, 200, 20, 180, offer=Reindex(**offer) if offer else None)


def reach(offered, *earlier):
    return with_reach(offered, [Earlier(8 - place, *it) for place, it in enumerate(earlier)]).offer.epochs


@pytest.mark.parametrize(("own_x", "reached"), [(None, False), (0.5, False), (-2.0, False), (1.7, True)])
@pytest.mark.parametrize("basis", ["here", "elsewhere"])
def test_an_epochs_own_advice_decides_on_a_shift(own_x, reached, basis):
    own = advice(shift_mm=(own_x, 0, 0)) if own_x else advice()
    assert reach(advice(shift_mm=(2.0, 0, 0)), (basis, own, 0, 0)) == (8,) * reached + (9,)


@pytest.mark.parametrize(
    ("own", "reached"), [(advice(), False), (advice(cell=OTHER), False), (advice(cell=NEARLY), True)]
)
def test_an_epochs_own_advice_decides_on_a_cell(own, reached):
    assert reach(advice(cell=CELL), ("here", own, 0, 0)) == (8,) * reached + (9,)


@pytest.mark.parametrize(
    "last", [("elsewhere", None, 0, 0), ("here", None, 100, 90), ("here", advice(), 0, 0)]
)
def test_epochs_without_advice_are_reached_back_to_a_change_or_to_one_that_is_sound(last):
    short, poor = ("here", None, 0, 0), ("here", None, 100, 12)
    assert reach(advice(cell=CELL), short, poor, last, short, poor) == (7, 8, 9)


def test_a_fault_without_an_offer_asks_nobody_to_apply_one():
    off = Measured(1.0, 0.1)
    found = Advice(9, "here", 200, 200, 180, 170, GeometryAdvice(off, off, off, True, False, 1.0, False))
    (warning,) = with_words(found, has_cell=True).warnings
    assert APPLY not in warning and "not on offer" in warning


def test_an_offer_does_not_grow_with_the_epochs_that_it_reaches():
    earlier = [Earlier(number, "here", None, 0, 0) for number in range(100_000)][::-1]
    offered = msgspec.structs.replace(advice(cell=CELL), epoch=100_000)
    assert len(msgspec.msgpack.encode(with_reach(offered, earlier))) < 10_000
