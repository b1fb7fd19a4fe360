"""Which earlier epochs an offer names."""

import msgspec
import pytest

from beamloop.advice.reach import Earlier, sparing_a_sound_start, with_reach
from beamloop.advice.wording import APPLY, with_age, with_words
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


@pytest.mark.parametrize(
    ("held", "refined", "indexed", "epochs"),
    [
        (advice(), 0, 0, (10,)),
        (None, 40, 35, (10,)),
        (advice(shift_mm=(2.1, 0, 0)), 40, 4, (8, 9)),
        (None, 40, 4, (8, 9)),
        (None, 0, 0, (8, 9)),
    ],
    ids=["measured as sound", "indexed well", "measured alike", "indexed poorly", "nothing known"],
)
def test_an_offer_leaves_an_epoch_alone_that_began_without_the_fault(held, refined, indexed, epochs):
    found = msgspec.structs.replace(advice(shift_mm=(2.0, 0, 0)), warnings=(f"geometry: it is off. {APPLY}",))
    offered = sparing_a_sound_start(found, Earlier(9, "here", held, refined, indexed))
    assert reach(offered, ("here", None, 0, 0)) == epochs
    assert ("applies only to later epochs" in offered.warnings[0]) == (epochs == (10,))


def test_a_later_offer_stops_at_the_epoch_in_which_the_fault_appeared():
    found = advice(shift_mm=(2.0, 0, 0))
    jumped = sparing_a_sound_start(
        msgspec.structs.replace(found, epoch=7), Earlier(7, "here", advice(), 0, 0)
    )
    short = "here", None, 0, 0
    assert reach(found, short, ("here", jumped, 100, 12), short) == (8, 9)


def test_the_summary_gives_one_age_however_often_it_is_brought_up_to_date():
    found = with_age(msgspec.structs.replace(advice(), summary="It is fine."), 3)
    assert found.summary.endswith("came less than 10 s before the newest frame.")
    assert with_age(found, 310).summary == (
        "It is fine. The newest hit that this was checked on came over 5 min before the newest frame."
    )
