"""Turns a command that leaves out a stretch, or takes that back, into the record that the epoch map stores. No I/O."""

import math
import unicodedata

from msgspec.structs import replace

from beamloop.control.epoch_map import EpochMap
from beamloop.errors import InputError
from beamloop.model.clock_time import frames_within
from beamloop.model.commands import Command
from beamloop.model.entries import Grid
from beamloop.model.exclusions import Exclusion

MOST_SPANS = 5000  # Of all exclusions together, since every follower of the map holds them.


def exclusion_for(command: Command, known: EpochMap, rate_hz: float) -> Exclusion:
    """The new or changed exclusion. `rate_hz` is the cluster file's. Raises `InputError` if the command names none."""
    others = command.set or command.step or command.stop or command.confirm or command.reindex
    if others or (command.leave_out and command.take_back):
        raise InputError("`leave_out` and `take_back` each go in a command of their own.")
    if not (request := command.leave_out):
        if command.take_back not in known.exclusions:
            raise InputError(
                f"No stretch has the number {command.take_back}. `beamloop leave-out` lists them."
            )
        return replace(known.exclusions[command.take_back], taken_back=True)
    if any(unicodedata.category(it) == "Cc" and it not in "\t\n" for it in request.note):
        raise InputError("The note has a control character, which a terminal would obey. Leave it out.")
    if request.seconds and len(request.epochs) > 1:
        raise InputError("Seconds count from the start of an epoch, so name only one with them.")
    if max(request.epochs) >= len(known.epochs):
        raise InputError(f"Epoch {max(request.epochs)} has not begun.")
    frames, size = {}, Grid.at(rate_hz).slice_frames
    for epoch in (known.epochs[number] for number in sorted(request.epochs)):
        first, end = 0, known.final_end(epoch) - epoch.first_frame
        if request.seconds:
            first, asked_end = (
                frames_within(epoch.frame_times, epoch.first_frame, it, epoch.rate_hz or rate_hz)
                for it in request.seconds
            )
            end = min(end, asked_end)
        if epoch.kind == "steady" and first < end:
            frames[epoch.number] = (
                epoch.first_frame + first // size * size,
                epoch.first_frame + math.ceil(end / size) * size,
            )
    if not frames:
        raise InputError("That stretch holds no steady frames yet, so there is nothing to leave out.")
    if len(frames) + sum(len(it.frames) for it in known.exclusions.values()) > MOST_SPANS:
        raise InputError(f"An experiment can leave out at most {MOST_SPANS:,} stretches of epochs.")
    return Exclusion(max(known.exclusions, default=0) + 1, frames, request.note, command.by)
