"""A running trial that the store and every API process have lost, as far as the agent's logged record tells of it."""

from beamloop.api.agent_record import read_head
from beamloop.api.services import Services
from beamloop.control.epoch_map import epochs_among, keys_of_epochs
from beamloop.control.steering import read_decision
from beamloop.model.results import Verdict
from beamloop.model.trials import BEGIN, TUNE_PREFIX, Trial, TrialRequest, command_id

LOST = "The control store lost it."


async def lost_trial(services: Services) -> Trial | None:
    """The trial that may still move, if it has moved and no record of it is left. All that it needs is its way back.

    A tune that fails ends where it is, so it needs none.
    """
    store, head = services.store, await read_head(services.store)
    trial_id = head.trial_lock.trial_id
    if not head.trial_lock.valid or trial_id.startswith(TUNE_PREFIX):
        return None
    # A trial is stored before its first move. So one that is missing after this read is not just about to begin.
    first = await read_decision(store, command_id(trial_id, 1))
    if not (first and first.targets) or await services.trial_store.read(trial_id):
        return None
    if (begin := await read_decision(store, command_id(trial_id, BEGIN))) is None:
        return None
    numbers = [begin.command.epoch]
    if not (epochs := epochs_among(await store.read(keys=keys_of_epochs(numbers)), numbers)):
        return None
    return Trial(
        TrialRequest(trial_id, numbers[0], first.targets, by=begin.command.by),
        {knob: epochs[0].setting[knob] for knob in first.targets},
        first.targets,
        seconds=max(head.move_unix_s - (begin.unix_s or head.move_unix_s), 0.0),
        verdict=Verdict(numbers[0]),
        ending="failed",
        reason=LOST,
        busy_unix_s=head.move_unix_s,
    )
