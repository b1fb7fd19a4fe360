"""The plain answers at the top of the page and of `beamloop status`."""

from collections.abc import Collection, Sequence

from beamloop.api.conditions.catalogue import KINDS, NO_ANSWER, OUTAGE
from beamloop.api.conditions.causes import KEEPING_UP, LEAST_DROPPED, Look
from beamloop.api.conditions.documents import Answer, Condition, Event, Loss
from beamloop.model.alarms import Code


def saving_answer(conditions: Sequence[Condition], causes: Collection[str], look: Look) -> Answer:
    """A condition waits until its cause has lasted, but a Yes needs the evidence of this very look."""
    lasting = [it.code for it in conditions if KINDS[it.code].saving]
    worst = next((code for code, kind in KINDS.items() if kind.saving and code in (*causes, *lasting)), None)
    if worst and worst not in lasting and not any(KINDS[it].severity == "critical" for it in lasting):
        return Answer("warning", "Not known", f"This has just been seen: {KINDS[worst].title.lower()}.")
    doubt, risk = _doubt_in(look), next((it for it in conditions if KINDS[it.code].saving), None)
    if risk and (risk.severity == "critical" or not doubt):
        times_s = [
            node.gauges["disk_time_left_s"]
            for node in look.nodes
            if "disk_time_left_s" in node.gauges
            and any(it.code == Code.DISK_FILLING for it in node.coded_alarms)
        ]
        title = KINDS[risk.code].saving
        if risk.code == "disk_filling" and times_s:
            title = f"Yes, but a disk is full in about {max(round(min(times_s) / 60), 1)} min"
        return Answer("critical" if risk.severity == "critical" else "warning", title, risk.data)
    if doubt:
        return doubt
    if any(it.code == "one_disk" for it in conditions):
        return Answer("ok", "Yes, on one disk", "Two nodes keep a copy of each frame, but they share a disk.")
    return Answer("ok", "Yes", "Two nodes keep a copy of each frame.")


def _doubt_in(look: Look) -> Answer | None:
    """What stands against a Yes in the counts alone."""
    if not look.shows_saving:
        if look.saved_share >= KEEPING_UP:
            return Answer(
                "warning",
                "Not known",
                "Edge nodes are saving, but no fresh count shows that they get every frame.",
            )
        if look.is_saving:
            return Answer("warning", "Not known", "No fresh count shows that the newest frames are saved.")
        return Answer("warning", "No frames are arriving", "The edge nodes have had none for some seconds.")
    if (share := look.overdue_share) >= LEAST_DROPPED:
        return Answer(
            "warning", "Not known", f"{share:.0%} of the last seconds' frames have not arrived yet."
        )
    return (
        Answer("warning", "Nearly all", "A few of the last seconds' frames have not arrived.")
        if share
        else None
    )


def action_answer(conditions: Sequence[Condition]) -> Answer:
    worst = conditions[0] if conditions else None
    if worst is None or worst.severity == "info":
        return Answer("ok", "No", "Nothing needs attention.")
    silent = [detail for detail in worst.details[:1] if detail.startswith(NO_ANSWER)]
    opening = "Yes, now." if worst.severity == "critical" else "Yes."
    return Answer(worst.severity, f"{opening} {worst.title}", " ".join([*silent, worst.action]))


def aftermath_of(events: Sequence[Event], without_pixels: int, *, is_at_risk: bool) -> Answer | None:
    """Good news of an earlier outage is held back while data are at risk again.

    Outages in one epoch count the same hits, so `without_pixels` gives their total, as far as it is known.
    """
    losses = [event.loss for event in events if event.code == OUTAGE]
    if not losses:
        return None
    title = f"Earlier, saving was at risk {'once' if len(losses) == 1 else f'{len(losses):,} times'}."
    known = [loss for loss in losses if loss]
    without_pixels = max([without_pixels, *(it.hits_without_pixels for it in known)])
    total = Loss(sum(it.frames for it in known), without_pixels, any(it.uncounted for it in known))
    if total != Loss(0, 0):
        return Answer("warning", title, loss_text(total))
    return None if is_at_risk else Answer("ok", title, loss_text(total if all(losses) else None))


def loss_text(loss: Loss | None) -> str:
    if loss is None:
        return "It is not known yet whether anything was lost."
    frames = [f"{loss.frames:,} frames of that time were not saved."] * bool(loss.frames)
    pixels = [f"{loss.hits_without_pixels:,} hits have no pixels."] * bool(loss.hits_without_pixels)
    more = "how many more frames" if frames else "whether frames"
    doubt = [f"It is not known {more} went by uncounted."] * loss.uncounted
    return " ".join(frames + pixels + doubt) or "Nothing was lost."
