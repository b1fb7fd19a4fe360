"""The plain answers at the top of the page and of `beamloop status`."""

import re
from collections.abc import Sequence

from beamloop.api.conditions.catalogue import KINDS, NO_ANSWER, OUTAGE
from beamloop.api.conditions.documents import Answer, Condition, Event, Loss


def saving_answer(conditions: Sequence[Condition], *, is_saving: bool) -> Answer:
    if risk := next((it for it in conditions if KINDS[it.code].saving), None):
        minutes = [
            int(it) for it in re.findall(r"will be full in about (\d+) minutes", " ".join(risk.details))
        ]
        title = KINDS[risk.code].saving
        if risk.code == "disk_filling" and minutes:
            title = f"Yes, but a disk is full in about {max(min(minutes), 1)} min"
        return Answer("critical" if risk.severity == "critical" else "warning", title, risk.data)
    if not is_saving:
        return Answer("warning", "No frames are arriving", "The frames that came earlier are safe.")
    if any(it.code == "one_disk" for it in conditions):
        return Answer("ok", "Yes, on one disk", "Two nodes keep a copy of each frame, but they share a disk.")
    return Answer("ok", "Yes", "Two nodes keep a copy of each frame.")


def action_answer(conditions: Sequence[Condition]) -> Answer:
    worst = conditions[0] if conditions else None
    if worst is None or worst.severity == "info":
        return Answer("ok", "No", "Nothing needs attention.")
    silent = [detail for detail in worst.details[:1] if detail.startswith(NO_ANSWER)]
    opening = "Yes, now." if worst.severity == "critical" else "Yes."
    return Answer(worst.severity, f"{opening} {worst.title}", " ".join([*silent, worst.action]))


def aftermath_of(events: Sequence[Event], *, is_at_risk: bool) -> Answer | None:
    """Good news of an earlier outage is held back while data are at risk again."""
    losses = [event.loss for event in events if event.code == OUTAGE]
    if not losses:
        return None
    title = f"Earlier, saving was at risk {'once' if len(losses) == 1 else f'{len(losses):,} times'}."
    known = [loss for loss in losses if loss]
    # Several outages may have touched one epoch, and then count the same hits.
    total = Loss(sum(it.frames for it in known), max((it.hits_without_pixels for it in known), default=0))
    if total != Loss(0, 0):
        return Answer("warning", title, loss_text(total))
    return None if is_at_risk else Answer("ok", title, loss_text(total if all(losses) else None))


def loss_text(loss: Loss | None) -> str:
    if loss is None:
        return "It is not known yet whether anything was lost."
    frames = [f"{loss.frames:,} frames of that time were not saved."] * bool(loss.frames)
    pixels = [f"{loss.hits_without_pixels:,} hits have no pixels."] * bool(loss.hits_without_pixels)
    return " ".join(frames + pixels) or "Nothing was lost."
