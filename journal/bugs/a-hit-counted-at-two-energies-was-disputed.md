# A hit that was counted at two energies was disputed

A move of the knob `photon_ev` changes how a calibration counts photons, and so which weak peaks are found, but not a row's `reduction`. A hit that
was reduced before a node had heard of the move, and again after a resend, thus passed for two frames, and left the counts and its epoch's files.
On real processes, that took all 25 hits of which a second record at another energy was saved.

A number of peaks now tells frames apart only in rows with the frame's own energy, or with exactly the epoch's.

Since [N3802](N3802-a-hit-that-was-reduced-twice-was-disputed.md), the number of peaks tells nothing in any row.

Test: `tests/edge/test_knob_energy.py::test_a_hit_that_was_counted_at_two_energies_is_one_frame_whatever_peaks_each_found`.
