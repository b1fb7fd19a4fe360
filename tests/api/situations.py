"""The conditions that one look at some nodes and a result gives."""

from beamloop.api.conditions.answers import action_answer, saving_answer
from beamloop.api.conditions.causes import Look, causes_in
from beamloop.api.conditions.documents import Situation
from beamloop.api.conditions.tracker import Tracker
from tests.api.support import make_result


def situation_of(nodes=(), result=None, **more):
    look, tracker = Look(nodes, result or make_result(), **more), Tracker()
    tracker.see(causes := causes_in(look), 0.0, 1.7e9)
    conditions = tracker.conditions
    return Situation(saving_answer(conditions, causes, look), action_answer(conditions), conditions)
