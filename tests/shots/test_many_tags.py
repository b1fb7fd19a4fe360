"""As many tags as a cluster file may name, in virtual time."""

import asyncio

from beamloop.config.tags import TagsConfig
from beamloop.ledger.data_set_index import data_set_of
from beamloop.ledger.ledger_state import LedgerState
from beamloop.model.tags import MAX_TAGS
from tests.ledger.test_tags import chances, check_truth, tagged_hutch  # noqa: F401


def test_each_of_many_tags_is_counted_exactly_and_known_to_its_data_set(chances, monkeypatch):  # noqa: F811
    names, states, fold = tuple(f"d{n}" for n in range(MAX_TAGS)), [], LedgerState.fold
    monkeypatch.setattr(
        LedgerState, "fold", lambda state, **more: fold(state, **more) or states.append(state)
    )
    hutch = tagged_hutch(TagsConfig(names, "frame").tagging)
    hutch.unsent = lambda frames: frames % MAX_TAGS == MAX_TAGS - 2

    async def story():
        await asyncio.sleep(3)
        await hutch.finish()
        join = states[-1].join
        data_set = data_set_of(join.entries_by_epoch[0], join, states[-1].instrument)
        assert [it for it in names if not data_set.has_tagged(it, "included_tags")] == [names[-2]]

    hutch.run(story)
    check_truth(hutch, 0, lambda frames: frames % MAX_TAGS)
    assert len(hutch.seen.results[0].tags) == 64 and hutch.seen.results[0].edge.hit_rate
