"""The search for the best setting leaves out what `never_best` does, though it reads only some of the epochs."""

from random import Random
from types import SimpleNamespace

import pytest

from beamloop.ledger.counting.epoch_join import EpochJoin
from beamloop.ledger.judging.best_setting import BestSetting, never_best
from beamloop.model.entries import Grid
from beamloop.model.epochs import Epoch
from beamloop.model.trials import TO_THE_WINNER, command_id
from tests.ledger.hutch import RATE_HZ, READER


def moves(random):
    """The cause and the position of each: by hand, or of a trial that may be won."""
    for number in range(12):
        if random.random() < 0.5:
            yield "hand", random.randrange(5)
            continue
        sides = random.sample(range(5), 2)
        yield from ((command_id(f"t{number}", turn), sides[turn % 2]) for turn in range(random.randint(1, 4)))
        if random.random() < 0.7:
            yield command_id(f"t{number}", TO_THE_WINNER), random.choice(sides)


@pytest.mark.parametrize("seed", range(5))
def test_the_same_epochs_compete_after_every_move(seed):
    join, epochs, searched = EpochJoin(Grid.at(RATE_HZ), READER), [], []

    def search_best(among):
        searched[:] = among.tolist()
        yield 0

    review = SimpleNamespace(search_best=search_best, contenders=lambda them: them, has_yield=lambda _: True)
    best = BestSetting(join, review, None, {})
    for cause, position in moves(Random(seed)):
        for kind in "transition", "steady":
            number = len(epochs)
            epochs.append(Epoch(number, kind, 1, number, number + 1, {"x": float(position)}, cause=cause))
        join.apply_map(epochs[-2:], None)
        best.up_to(join.entries_by_epoch[-1])
        assert searched == sorted(set(range(1, len(epochs), 2)) - never_best(epochs, {}))


@pytest.mark.parametrize(("with_yield", "best"), [({0, 1, 2}, None), ({0, 1, 2, 3}, 3)])
def test_no_poorer_setting_is_the_best_while_the_winner_of_a_trial_has_no_yield_yet(with_yield, best):
    def search_best(among):
        yield 0
        return max(with_yield.intersection(among.tolist()))

    join, causes = (
        EpochJoin(Grid.at(RATE_HZ), READER),
        ["start", "hand", command_id("t", 1), command_id("t", TO_THE_WINNER)],
    )
    review = SimpleNamespace(
        search_best=search_best, contenders=lambda them: them, has_yield=with_yield.__contains__
    )
    search = BestSetting(join, review, None, {})
    moves = enumerate(zip(causes, [0.0, 2.0, 2.0, 12.0], strict=True))
    join.apply_map([Epoch(n, "steady", 1, n, n + 1, {"x": x}, cause=cause) for n, (cause, x) in moves], None)
    assert search.up_to(join.entries_by_epoch[-1]) == best
