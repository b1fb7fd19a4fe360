"""Promise 4, for hits that hang or kill an indexer."""

from audit.check_storage import frames_in, listed_frames
from audit.patterns import poison_of


def only_poison_fails_an_indexer(record):
    disks = record["disks"]

    def poison(key):
        return poison_of(key[1]) if record["poison"] else None

    for reason in ("hung", "crashed"):
        for key in disks[reason]:
            if not poison(key):
                yield f"hit {key} is harmless, but is stored as {reason}"
    for result, lists in zip(record["final"], record["lists"], strict=True):
        keys = [(result["run"], frame) for frame in frames_in(result)]
        poisoned = [key for key in keys if poison(key) and key in disks["hits"]]
        for key in poisoned:
            if key not in disks[poison(key)] or key[1] not in listed_frames(lists["failed"] or []):
                yield f"hit {key} {poison(key)} its indexer, but is not stored and listed as such a failure"
        if bool(poisoned) != any(warning.startswith("indexer:") for warning in result["warnings"]):
            yield f"epoch {result['epoch']} has {len(poisoned)} poisoned hits, and warns of {result['warnings']}"


CHECKS = [only_poison_fails_an_indexer]
