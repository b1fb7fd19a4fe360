"""A lane that finds the peaks of late blocks and gives up their pixels. It lost: see journal/lanes-that-fall-behind.md.

Call `install` with a lane before it runs. It serves only frames of over 512 KiB.
"""

import threading
import time

from beamloop.edge import lane as lanes
from beamloop.science.pixels import Compressor

LATE_S = 0.25


def install(lane):
    thread, uncoded = threading.local(), set()
    reduce_blocks, compress_each, note = lanes.reduce_blocks, Compressor.compress_each, lane._note_reduced

    def reduce(reducer, blocks):
        thread.late = time.monotonic() > blocks[0].offered_at + LATE_S
        if thread.late:
            uncoded.update(blocks)
        return reduce_blocks(reducer, blocks)

    def note_reduced(block, outcome):
        note(block, outcome)  # This queues its rows.
        if block in uncoded:
            uncoded.remove(block)
            if lane._held.remove(block.ticket):
                lane._lose(block, "There was no time to compress their pixels.")

    Compressor.compress_each = lambda *call: [] if getattr(thread, "late", False) else compress_each(*call)
    lanes.reduce_blocks, lane._note_reduced = reduce, note_reduced
