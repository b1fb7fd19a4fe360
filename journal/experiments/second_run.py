"""Two rejected cures for a series that gets a second run, as patches. See journal/runs-without-agents.md."""

from beamloop.adapters.dectris.series import SeriesBook


def count_from_first_image_seen():
    """A series whose `start` was not seen begins at the first image that was."""
    note = SeriesBook._note

    def noting(self, sighting, progress, now):
        entry = note(self, sighting, progress, now)
        if (
            sighting.images
            and entry.received == sighting.images
            and not (entry.arming.start or entry.arming.listed_as)
        ):
            entry.arming.first_frame = sighting.numbers[0]
        return entry

    SeriesBook._note = noting


def look_up_runs_by_key():
    """A series whose `start` was not seen takes the run noted for its key. Returns the notes, to clear between worlds.

    They stand for notes on the edge nodes at their best: never late, and never lost.
    """
    notes, assign, show = {}, SeriesBook.assign, SeriesBook._list

    def assigning(self, listed_as, run):
        assign(self, listed_as, run)
        notes.update({it.arming.key: run for it in self._entries if it.listed_as == listed_as})

    def listing(self, entry):
        if entry.run is None and not entry.arming.start:
            entry.run = entry.arming.run = notes.get(entry.arming.key)
        show(self, entry)

    SeriesBook.assign, SeriesBook._list = assigning, listing
    return notes
