# N2012: a three-stage calibration lost `per_photon` when it was read

**State.** Fixed.

**Rank.** 2

**Found by.** A model that tried facilities' files.

**How it showed.** A calibration of three gain stages with `per_photon` gave twice the photons at half the energy, though the manual says that energies are then ignored.
Lanes get their calibration as a file too, so a reducer that was made with the flag in Python had another digest than its lanes.

**Cause.** `read_calibration` makes a `Jungfrau` of any file with three stages, and that class had no argument for the flag.

**Fix.** `Jungfrau` takes `per_photon`, and the reader passes it on.

**Test.** `tests/science/test_calibration_file.py` compares every attribute after saving and reading, and after the way from a reducer to a lane.
It goes over the attributes that the object has, so it also notices a field that is added later. No other field was lost.

**Cost.** None. A cluster with such a file gets a new reduction version when its nodes read the file again, since it now counts other photons.
