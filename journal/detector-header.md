# When the detector's header disagrees with the epoch

## The problem

A detector was moved from 100 to 103 mm between two series, and nobody told beamloop. Its spots moved outwards, still
indexed, and the verdict was SHARPER. The detector's start message had the new distance, and the gateway dropped it.

## Options

None of the rejected ones was built. The choice rests on these arguments.

- **Believe the header.** A DECTRIS header holds whatever the control system last wrote, and a refined geometry is usually
  the better one. This would turn a stale setting into wrong indexing.
- **Give no resolution verdict while they disagree.** Header and refined geometry nearly always differ a little, so most
  beamlines would never get one.
- **Keep the geometry, and bound the error.** Chosen. The epoch stores the header and the largest relative error, and the
  comparison is widened by it.

The header could have travelled with the frames, or with the series in the frame counter. It goes with the series: the
agent then puts it into the epoch map, which is already durable, and no stored row changes.

## What a plain comparison gets wrong

The header is written once, at arming. Comparing it with each epoch's `distance_mm` would raise a warning after every
commanded move within a series, and would end resolution verdicts exactly where they are wanted. So the epoch also keeps
where the knob stood at arming, and only the disagreement at that time is carried forward. A series that is armed during a
move may name any distance along it.

The error from a wrong beam centre is the shift over the spot's radius, which has no bound near the beam. A crystal's
resolution comes from its outer spots, but the agent does not know how far out they are. A quarter of the way to the
farthest corner is an assumption, not a measurement.

## The limits of a disagreement

Moved from the manual, as it stood before release 0.5.0.

Each epoch keeps the distance, beam centre, pixel size and photon energy of its series' `start`, and is checked against them. They never
replace the geometry, since a header is often out of date. Values that are zero or impossible are ignored.

| Value | Disagrees beyond | Largest error of resolution |
|---|---|---|
| Distance, against the knob `distance_mm` or else the camera length, plus the panel's `coffset` | 0.2% | The relative difference |
| Beam centre | 1 pixel | The shift, over a quarter of the way from the beam to the farthest corner. Crystals that diffract less far may be off by more |
| Pixel size, photon energy | 0.2% | The relative difference |

A disagreement raises a `detector` warning that gives both values, and a change of resolution that it could explain gets
no verdict. So a detector that went from 100 to 103 mm unannounced is not called sharper. Correct the geometry, the knob or
the detector's setting. A move of `distance_mm` during a series is no disagreement, but the next series must start with
the new distance. A move during a series that no knob shows cannot be seen.
