"""Gives codes to the reasons that releases up to 0.4.0 stored as sentences alone. Pure.

The sentences here are those of the old releases, so they must not follow when today's are reworded. No other module may
decide anything by a sentence.
"""

import re

from msgspec.structs import replace

from beamloop.model.commands import Decision, FailureCode, RejectionCode
from beamloop.model.epochs import Epoch

# The first pattern that matches the start of a sentence gives its code.
_REJECTIONS: dict[RejectionCode, str] = {
    "id_reused": r"The id .* was used for another ",
    "withdrawn": r"Its sender withdrew it",
    "after_undecided": r"The earlier command ",
    "no_epoch": r"There is no epoch yet",
    "wrong_epoch": r"Epoch -?\d+ (is outdated|has not begun|is not the current one)",
    "other_experiment": r"Another experiment has begun",
    "in_transition": r"Epoch \d+ is a transition",
    "nothing_moves": r"Nothing is moving",
    "nothing_to_confirm": r"Nothing is waiting to be confirmed",
    "blocked": r"EPICS motors stay blocked|The detector's counter has fallen back",
    "trial_marker": r"It only marks the beginning or the end of a trial",
    "trial_not_running": r"The trial .* is not running",
    "overtaken_by_stop": r".* sent Stop while this command ",
}
_FAILURES: dict[FailureCode, str] = {
    "stopped": r"It was stopped by ",
    "given_up": r"It took more than \S+ s to send",
    "timed_out": r"It took more than ",
    "missed": r"\S+ stopped at .*, not at ",
}
_BY_HAND = re.compile(r"readback: (.+?) was changed to .* by hand\.", re.DOTALL)


def rejection_code(reason: str) -> RejectionCode:
    """The code for the reason of a rejected command or a refused trial."""
    return next(
        (code for code, start in _REJECTIONS.items() if re.match(start, reason, re.DOTALL)), "invalid"
    )


def coded_decision(decision: Decision) -> Decision:
    """The decision with the codes that it lacks."""
    reply, failure = decision.reply, decision.failure
    if reply.status == "rejected" and reply.code is None:
        return replace(decision, reply=replace(reply, code=rejection_code(reply.reason or "")))
    if failure and decision.failure_code is None:
        codes = (code for code, start in _FAILURES.items() if re.match(start, failure, re.DOTALL))
        return replace(decision, failure_code=next(codes, "refused"))
    return decision


def coded_epoch(epoch: Epoch) -> Epoch:
    """The epoch with the knobs in `by_hand` that only its warnings name."""
    knobs = tuple(match[1] for match in map(_BY_HAND.fullmatch, epoch.warnings) if match)
    return replace(epoch, by_hand=knobs) if knobs and not epoch.by_hand else epoch


def tells_of_a_stop(interruption: str) -> bool:
    """Whether the command that has ended a trial's permit was a stop."""
    return interruption.endswith(" sent Stop.")
