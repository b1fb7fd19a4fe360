"""Hits that count in a special way: those whose row was saved without its pixels, and disputed numbers."""

import itertools

from audit.check_storage import destroyed_disputes, listed_frames
from audit.runs import stored_in, versions_shown


def pixels_are_accounted_for(record):
    """Each hit is in one class of `edge.pixels`. Those without pixels are listed, warned of and named by the export."""
    for result in (view["result"] for view in record["views"]):
        pixels, where = result["edge"]["pixels"], f"epoch {result['epoch']} version {result['version']}"
        if sum(pixels.values()) != result["edge"]["hits"] or min(pixels.values()) < 0:
            yield f"{where} has {result['edge']['hits']} hits, but their pixels are {pixels}"
        if result["state"] == "final" and (pixels["pending"] or pixels["one"]):
            yield f"{where} is final, but its pixels are {pixels}"
    shown = versions_shown(record)
    for result, lists in zip(record["final"], record["lists"], strict=True):
        epoch, pixels = result["epoch"], result["edge"]["pixels"]
        hits = stored_in(record, "counted hits", result)
        without = hits & stored_in(record, "without pixels", result)
        listed = listed_frames(lists["without-pixels"] or [])
        if (listed ^ without) - listed_frames(lists["lost"] or []) or len(listed) != pixels["lost"]:
            yield f"epoch {epoch} has {len(without)} hits without pixels, but lists {len(listed)} and shows {pixels}"
        stem = f"{'epoch' if result['kind'] == 'steady' else 'transition'}_{epoch:04}"
        if set(named := record["exported_without_pixels"].get(stem, [])) != without:
            yield f"epoch {epoch} has {len(without)} hits without pixels, but its export names {len(named)}"
        if record["beyond"]:  # Pixels that had two copies may have been destroyed since.
            continue
        if bool(without) != any(warning.startswith("lost pixels:") for warning in result["warnings"]):
            yield f"epoch {epoch} has {len(without)} hits without pixels, and warns of {result['warnings']}"
        saved = stored_in(record, "hits", result) - stored_in(record, "without pixels", result)
        if (most := max(each["edge"]["pixels"]["two"] for each in shown[epoch])) > len(saved):
            yield f"epoch {epoch} showed {most} hits with two copies of their pixels, but only {len(saved)} have any"


def hits_fall_only_by_disputes(record):
    for epoch, results in versions_shown(record).items():
        for before, after in itertools.pairwise(results):
            was, now = (each["edge"]["hits"] + each["edge"]["disputed"] for each in (before, after))
            if now < was:
                yield f"hits and disputes of epoch {epoch} fell from {was} to {now}, in version {after['version']}"


def disputes_are_set_apart(record):
    """Exactly the numbers that are stored with two times are counted and warned of. Their hits are exported apart."""
    for result in record["final"]:
        epoch, disputed = result["epoch"], stored_in(record, "disputed", result)
        if not 0 <= result["edge"]["disputed"] - len(disputed) <= len(destroyed_disputes(record, result)):
            yield f"epoch {epoch} has {len(disputed)} disputed numbers, but shows {result['edge']['disputed']}"
        if bool(result["edge"]["disputed"]) != any(
            warning.startswith("identity:") for warning in result["warnings"]
        ):
            yield f"epoch {epoch} has {len(disputed)} disputed numbers, and warns of {result['warnings']}"
        hits = sum(len(disputed & stored_in(record, f"whole {it} hits", result)) for it in ("own", "rival"))
        stem = f"{'epoch' if result['kind'] == 'steady' else 'transition'}_{epoch:04}"
        if (exported := record["exported_disputed"].get(stem, 0)) != hits:
            yield f"epoch {epoch} has {hits} hits under disputed numbers, but {exported} were exported apart"


CHECKS = [pixels_are_accounted_for, hits_fall_only_by_disputes, disputes_are_set_apart]
