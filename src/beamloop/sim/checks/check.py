"""The outcome of one check."""

from collections.abc import Iterable
from typing import Literal

import msgspec

_SHOWN = 3


class Check(msgspec.Struct, frozen=True):
    name: str
    status: Literal["passed", "failed", "not run"]
    detail: str = ""


def breaches(name: str, found: Iterable[str], held: str = "", allowed: int = 0) -> Check:
    """Passes unless more than `allowed` breaches are found. `held` says what was looked at."""
    listed = list(found)
    more = [f"and {len(listed) - _SHOWN} more"] if len(listed) > _SHOWN else []
    detail = "; ".join(listed[:_SHOWN] + more) or held
    return Check(name, "failed" if len(listed) > allowed else "passed", detail)


def at_least(name: str, share: float, least: float) -> Check:
    return Check(name, "passed" if share >= least else "failed", f"{share:.4%}, and {least:.2%} is needed")


def not_run(name: str, why: str) -> Check:
    return Check(name, "not run", why)
