"""The base of every table in the cluster file."""

import msgspec


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A misspelt key is an error. Paths are relative to the cluster file; see `Cluster.path`."""
