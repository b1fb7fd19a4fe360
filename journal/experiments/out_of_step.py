"""How many hits it takes to notice a module that is out of step, and how often one in step is masked.

    python -m journal.experiments.out_of_step

The flashes are measured on simulated frames of a 4M on 16 ports, and then drawn from those at random.
"""

import tempfile
from pathlib import Path

import numpy as np

from beamloop.adapters.sls.flashes import Flashes
from beamloop.adapters.sls.lockstep import Lockstep
from benchmarks.edge.jungfrau_mock import N_BLANKS, detector_of, simulate

detector, random = detector_of(8, 2), np.random.default_rng(0)
with tempfile.TemporaryDirectory() as folder:
    _, words = simulate(Path(folder), detector)
ports = [Flashes() for _ in range(16)]
seen = np.array(
    [
        [port.has_one(part, 0) for port, part in zip(ports, frame.reshape(16, 256, -1), strict=True)]
        for frame in words
    ]
)
blanks, hits = seen[6:N_BLANKS], seen[N_BLANKS:]
print(f"flashes in blanks: {blanks.mean():.3f}; in hits, by port: {hits.mean(axis=0).round(2).tolist()}")


def story(hit_rate, count, late):
    is_hit = random.random(count + 1) < hit_rate
    shots = np.where(is_hit[:, None], random.choice(hits, count + 1), random.choice(blanks, count + 1))
    shots[:-1, late] = shots[1:, late]
    lockstep, wrongly = Lockstep(16), False
    for number, flashes in enumerate(shots[:-1].tolist()):
        lockstep.note(number, flashes)
        wrongly |= not lockstep.masked <= set(late)
        if late and lockstep.masked == set(late):
            return is_hit[:number].sum(), wrongly
    return np.inf, wrongly


for hit_rate in 0.02, 0.1, 0.3, 0.6, 0.9:
    needed, wrongly = np.array([story(hit_rate, 5000, [2 * (n % 8), 2 * (n % 8) + 1]) for n in range(40)]).T
    false = sum(story(hit_rate, 2000, [])[1] for _ in range(40))
    print(f"hit rate {hit_rate}: the least, median and most hits needed are {np.sort(needed)[[0, 20, -1]]}.")
    print(
        f"  Of 40, another port was masked first in {wrongly.sum():.0f}. Of 40 in step, {false} had one masked."
    )
