"""Writes what DIALS integrated as JSON. Run it with DIALS's Python.

    python dials_reflections.py OUT.json integrated_*.expt

Vectors are turned half a turn about x, so that the beam runs along +z.
"""

import json
import sys
from pathlib import Path

import numpy as np
from dials.array_family import flex
from dxtbx.model.experiment_list import ExperimentListFactory

TURN = np.array([1, -1, -1])

crystals = []
for name in sys.argv[2:]:
    table = flex.reflection_table.from_file(name.replace(".expt", ".refl"))
    table = table.select(table.get_flags(table.flags.integrated_sum))
    for number, experiment in enumerate(ExperimentListFactory.from_json_file(name, check_format=False)):
        own, panel = table.select(table["id"] == number), experiment.detector[0]
        crystals.append(
            {
                "image": Path(experiment.imageset.paths()[0]).name,
                "index": experiment.imageset.indices()[0],
                "basis": (np.array(experiment.crystal.get_real_space_vectors()) * TURN).tolist(),
                "wavelength_a": experiment.beam.get_wavelength(),
                "axes": (
                    np.array([panel.get_fast_axis(), panel.get_slow_axis(), panel.get_origin()]) * TURN
                ).tolist(),
                "hkl": list(own["miller_index"]),
                "intensity": list(own["intensity.sum.value"]),
                "variance": list(own["intensity.sum.variance"]),
                "partiality": list(own["partiality"]),
            }
        )
Path(sys.argv[1]).write_text(json.dumps(crystals))
