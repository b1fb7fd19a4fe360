"""Promise 4: each hit gets the outcome that it deserves."""

from audit.check_storage import listed_frames
from audit.check_versions import versions_of
from audit.patterns import has_lattice, poison_of
from audit.runs import frames_in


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
        poisoned = [key for key in keys if poison(key) and key in disks["counted hits"]]
        for key in poisoned:
            if key not in disks[poison(key)] or key[1] not in listed_frames(lists["failed"] or []):
                yield f"hit {key} {poison(key)} its indexer, but is not stored and listed as such a failure"
        if bool(poisoned) != any(warning.startswith("indexer:") for warning in result["warnings"]):
            yield f"epoch {result['epoch']} has {len(poisoned)} poisoned hits, and warns of {result['warnings']}"


def outcomes_belong_to_their_hits(record):
    """Random spots are never indexed, and nineteen crystals in twenty are, given the right cell."""
    disks = record["disks"]
    hits = [key for key in disks["counted hits"] if not (record["poison"] and poison_of(key[1]))]
    for key in hits:
        if key in disks["indexed"] and not has_lattice(*key):
            yield f"hit {key} has no lattice, but is stored as indexed"
    versions = versions_of(record)
    hopeless = {
        (result["run"], frame)
        for result in record["final"]
        if versions[result["epoch"]][-1]["cell"] == "wrong"
        for frame in frames_in(result)
    }
    crystals = [key in disks["indexed"] for key in hits if has_lattice(*key) and key not in hopeless]
    if sum(crystals) < 0.95 * len(crystals):
        yield f"only {sum(crystals)} of {len(crystals)} crystals are indexed"


CHECKS = [only_poison_fails_an_indexer, outcomes_belong_to_their_hits]
