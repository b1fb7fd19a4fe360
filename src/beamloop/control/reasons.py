"""Why a command was rejected or has failed: a code for programs, and a sentence for people. Pure."""

from typing import NamedTuple

from msgspec.structs import replace

from beamloop.errors import InputError
from beamloop.model.commands import Decision, FailureCode, RejectionCode


class Rejected(InputError):
    """A command or a trial is not carried out, for a reason that a program may want to tell from others."""

    def __init__(self, code: RejectionCode, reason: str) -> None:
        super().__init__(reason)
        self.code = code


def code_of(error: InputError) -> RejectionCode:
    """The code of the rejection that this error causes."""
    return error.code if isinstance(error, Rejected) else "invalid"


class Failure(NamedTuple):
    """Why an accepted command did not do what it asked for."""

    code: FailureCode
    reason: str


def failure_of(decision: Decision) -> Failure | None:
    """What has gone wrong with this command so far."""
    return Failure(decision.failure_code, decision.failure) if decision.failure_code else None


def lasting_failure(decision: Decision, *, arrived: bool) -> Failure | None:
    """Its failure once the knobs rest. If they have `arrived` at its targets after all, only a refusal holds."""
    return None if arrived and decision.failure_code != "refused" else failure_of(decision)


def with_failure(decision: Decision, failure: Failure | None) -> Decision:
    """The decision with this failure in place of any that it had. Its state stays."""
    code, reason = failure or (None, "")
    return replace(decision, failure_code=code, failure=reason)
