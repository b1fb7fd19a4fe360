"""Finds the parts of a frame that are of another acquisition, though they have its position. No I/O.

Where numbers are set back, acquisitions have the same headers, and `ports.py` tells them apart by times of arrival.
A backlog hides those. So each port's acquisitions are also counted, and in a backlog only equal counts are joined.
A port that has lost count takes over that of the ports with which it is in time.
"""

from statistics import mode

from beamloop.adapters.files.sls_raw import LEAST_SHARE
from beamloop.adapters.sls.ports import Position, Stretch


class Serials:
    def __init__(self, n_ports: int) -> None:
        self._n_ports = n_ports
        self._counted = -1  # The serial of the latest frame that had enough parts to be saved.

    def out_of_step(self, stretches: list[Stretch], front: Position) -> list[Stretch]:
        """Those of a frame's stretches whose parts must not be used. It is the next to count after `front`."""
        for it in stretches:
            for other in stretches:
                if it is not other and it.serial <= other.serial and it.is_surely_with(other):
                    it.tally.missed += other.serial - it.serial
                    it.out_of_step = other.out_of_step = False
        for it in stretches:
            if it.pace.keeps_time:
                it.out_of_step = False
            elif it.is_new and it.first > front and it.serial <= self._counted:
                it.out_of_step = True
        serials = sorted(it.serial for it in stretches if not it.out_of_step)
        usual = mode(serials or [-1])
        if serials.count(usual) >= LEAST_SHARE * self._n_ports:
            self._counted = usual
        for it in stretches:
            it.out_of_step |= it.serial != usual
        return [it for it in stretches if it.out_of_step]
