"""OM's side of `benchmarks.edge.peak_finding`. It runs in OM's own environment, which has no beamloop.

Reads FOLDER/case.npz, and writes FOLDER/om.json: for each setting, the seconds and peaks of each frame.
"""

import json
import sys
import time
from pathlib import Path

import numpy as np
from om.algorithms.crystallography import Peakfinder8PeakDetection


def calibrated(words, pedestal, scale):
    """The fast way in numpy: all pixels in the first gain, then the few that have switched."""
    photons = (words - pedestal[0]) * scale[0]
    switched = np.flatnonzero(words >= 0x4000)
    word = words.ravel()[switched]
    stage = np.where(word >= 0xC000, 2, 1)
    constants = [table.reshape(3, -1)[stage, switched] for table in (pedestal, scale)]
    photons.ravel()[switched] = ((word & 0x3FFF) - constants[0]) * constants[1]
    return photons


def main(folder):
    case, answers = dict(np.load(folder / "case.npz")), []
    rows, columns = case["good"].shape
    for fast, threshold, snr in json.loads(sys.argv[2]):
        finder = Peakfinder8PeakDetection(
            radius_pixel_map=case["radius"],
            layout_info={"asic_nx": columns, "asic_ny": rows, "nasics_x": 1, "nasics_y": 1},
            crystallography_parameters={
                "max_num_peaks": 4096,
                "adc_threshold": float(threshold),
                "minimum_snr": float(snr),
                "min_pixel_count": 2,
                "max_pixel_count": 200,
                "local_bg_radius": 3,
                "min_res": 0,
                "max_res": 100_000,
                "fast_mode": fast,
            },
        )
        finder.set_bad_pixel_map(case["good"])
        seconds, peaks = [], []
        for frame in (case["frames"][0], *case["frames"]):
            began = time.thread_time()
            found = finder.find_peaks(
                data=calibrated(frame, case["pedestal"], case["scale"]) if "scale" in case else frame
            )
            seconds.append(time.thread_time() - began)
            peaks.append([found["fs"], found["ss"]])
        answers.append({"seconds": seconds[1:], "peaks": peaks[1:]})
    (folder / "om.json").write_text(json.dumps(answers))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
