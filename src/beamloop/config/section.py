"""The base of every table in the cluster file."""

from typing import Annotated

import msgspec

Positive = Annotated[float, msgspec.Meta(gt=0, le=1e9)]  # The limit also keeps out inf and nan.


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A misspelt key is an error. Paths are relative to the cluster file; see `Cluster.path`."""
