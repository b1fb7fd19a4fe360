"""One line on what the site keeps of a knob."""

import time

from beamloop.control.commissioned import Commissioning


def summary(record: Commissioning) -> str:
    when = time.strftime("%Y-%m-%d %H:%M", time.localtime(record.unix_s))
    if record.upset_s is None:
        return f"{record.knob}: no bound since {when}, so its verdicts have the cautious wait."
    found = f"{record.knob}: upsets of at most {record.upset_s:.1f} s in {record.moves} moves, measured on {when}."
    if record.revoked_by_s is None:
        return found
    return f"{found} An upset of {record.revoked_by_s:.1f} s has revoked that. Measure it again."
