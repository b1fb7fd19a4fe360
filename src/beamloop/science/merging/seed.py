"""The `Reference` that the seed of a merge gives. It depends only on the set of the seed's crystals."""

from dataclasses import replace

import numpy as np

from beamloop.errors import InputError
from beamloop.model.quality import ANCHOR_FRAMES, Ambiguity
from beamloop.model.records import Table
from beamloop.science.cell import Cell, cell_parameters, parse_cell
from beamloop.science.compile.jit import kernel
from beamloop.science.completeness.reflections import Symmetry, lower_symmetries, symmetry_of
from beamloop.science.geometry import EV_ANGSTROM
from beamloop.science.integration.intensities import Intensities
from beamloop.science.merging.ambiguity import Settled, anchored, held_out_score, joined, settle
from beamloop.science.merging.groups import groups_of
from beamloop.science.merging.identity import hashes
from beamloop.science.merging.reference import Reference
from beamloop.science.merging.scaling import ERROR_OF_WHOLE, OBSERVATION, Curves, Floats, observe, scale
from beamloop.science.merging.unique import DEN, Integers, Uniques, finest_limit_a, plain_group

MOST_OBSERVATIONS = 2_000_000  # Of a seed. They bound the time and the memory that a reference takes.
_NODES = 40  # Of the curve.
_LEAST_AT_A_NODE = 10  # Observations.
_ROUNDS = 4
_SPREADS, _GROWTHS = 2 ** np.arange(-3, 3.1, 0.25), np.array([0, 0.1, 0.2, 0.4, 0.7, 1, 2, 4])
_TAILS = np.array([0, 0.1, 0.2, 0.3, 0.5])
_OFFSET_STEP, _OFFSET_STEPS = 0.1, 40
_LEAST_ERROR = 0.15


def reference_from(
    seed: Intensities,
    cell: Cell,
    space_group: str = "",
    polarisation: float = 1.0,
    anchors: Intensities | None = None,
) -> Reference:
    """The reference of these crystals, in whatever order and however often each is given.

    `space_group` replaces the cell's. `polarisation` is the share of the beam whose electric field lies along x: 1 at
    most beamlines, and 0.5 if it is unpolarised. The strongest of `anchors` decides between equally good indexings.
    By default they are the seed's earliest crystals.

    Raises `InputError` if the space group does not fit the cell, or if no crystal has a reflection.
    """
    space_group, cell_text = space_group or cell.space_group, replace(cell, space_group="").text()
    cell = parse_cell(cell_text)  # To the digit as the reference's users will see it.
    symmetry = symmetry_of(cell, space_group)
    if not 0 <= polarisation <= 1:
        raise InputError(f"The polarisation is a share of the beam, from 0 to 1, not {polarisation:g}.")
    identities = seed.crystals[["run", "frame", "lattice"]]
    places = np.unique(identities, return_index=True)[1]
    runs, frames, sizes = (seed.crystals[name][places] for name in ("run", "frame", "n_reflections"))
    earliest = seed.take(places[:ANCHOR_FRAMES]) if anchors is None else anchors
    # Not the hash that chose them, which is lower in a part of the seed that was chosen among more.
    order = np.argsort(hashes(runs + 1, frames), kind="stable")
    seed = seed.take(
        places[np.sort(order[(np.cumsum(sizes[order]) <= MOST_OBSERVATIONS) & (sizes[order] > 0)])]
    )
    if not len(seed.crystals):
        raise InputError("No crystal has been integrated yet, so there is nothing to merge. Ask again later.")
    hkl = seed.reflections["hkl"].astype(np.int64)
    owners = np.repeat(np.arange(len(seed.crystals)), seed.crystals["n_reflections"])
    lengths = np.linalg.norm(hkl @ np.linalg.inv(cell.basis).T, axis=1)
    limit_a = round(max(1 / max(float(np.quantile(lengths, 0.999)), 0.02), finest_limit_a(cell, symmetry)), 3)
    limits_a = seed.crystals["resolution_a"][seed.crystals["resolution_a"] > 0]
    resolution_a = max(round(float(np.median(limits_a)), 2) if len(limits_a) else 0.0, limit_a)
    flat = Curves(float(polarisation), resolution_a, limit_a, np.zeros(_NODES), 1.0, 0.0, 0.0, _LEAST_ERROR)
    curves, observations = _fitted_curves(seed, owners, flat)

    uniques = Uniques(cell, symmetry, limit_a)
    halves = groups_of(seed.crystals, symmetry, uniques) % 2
    settled = settle(uniques, hkl, observations, owners, halves)
    is_resolved = settled.has_signal and settled.unlike[1:].all()
    ambiguity: Ambiguity = (
        "none" if len(settled.correlations) == 1 else "resolved" if is_resolved else "unresolved"
    )
    advice = _advice_if_higher(cell, symmetry, uniques, settled)
    for lowest in lower_symmetries(cell, symmetry):
        fewer = Uniques(cell, lowest, max(limit_a, finest_limit_a(cell, lowest)))
        apart = settle(fewer, hkl, observations, owners, halves)
        doubt = _advice_if_lower(cell, symmetry, lowest, fewer, apart)
        if doubt and _predicts_better((fewer, apart), (uniques, settled), hkl, observations, owners, halves):
            advice = doubt
    holds = not advice and ambiguity != "unresolved"
    if not advice and not holds:
        advice = (
            f"In {symmetry.name} the crystals can be indexed in {len(settled.correlations)} ways, and their "
            "intensities do not yet tell which, so the merge may be twinned. More or stronger crystals can settle it."
        )
    if not advice and not space_group:
        advice = (
            f"No space group was given, so the merge has the lowest symmetry that the lattice allows, "
            f"{symmetry.name}. Give one with --space-group{_such_as(cell, symmetry.rotations)}."
        )
    expected = anchored(settled.expected, uniques, symmetry.rotations, _anchors(earliest, curves))
    return Reference(
        cell_text,
        space_group,
        len(seed.crystals),
        ambiguity,
        holds,
        advice,
        curves.polarisation,
        resolution_a,
        limit_a,
        tuple(curves.log_means.tolist()),
        curves.spread,
        curves.growth,
        curves.tail,
        curves.error,
        expected.astype("<f4").tobytes(),
        _measured_cell(seed.crystals, symmetry),
        round(EV_ANGSTROM / float(np.nanmedian(seed.crystals["photon_ev"])), 5),
    )


def _anchors(earliest: Intensities, curves: Curves) -> list[tuple[Integers, Table]]:
    """As `anchored` takes them. The strongest comes first, by a measure that no reference has a part in."""
    reflections, starts = earliest.reflections, earliest.starts
    observations, scales = np.zeros(len(reflections), OBSERVATION), np.zeros((len(earliest.crystals), 2))
    _scale_all(earliest.crystals, reflections, starts, curves, observations, scales)
    is_strong = reflections["intensity"] > 3 * reflections["sigma"]
    spans = sorted(map(slice, starts[:-1], starts[1:]), key=lambda span: -is_strong[span].sum())
    return [(reflections["hkl"][span], observations[span]) for span in spans]


def _measured_cell(crystals: Table, symmetry: Symmetry) -> tuple[float, ...]:
    bases = symmetry.of_lattice.mT @ crystals["basis"].astype(np.float64)[:, None]
    values, vectors = np.linalg.eigh(np.nanmedian((bases @ bases.mT).mean(axis=1), axis=0))
    return tuple(cell_parameters(vectors * np.sqrt(abs(values))).round(3).tolist())


def _advice_if_higher(cell: Cell, symmetry: Symmetry, uniques: Uniques, settled: Settled) -> str:
    if not (settled.has_signal and settled.alike[1:].any()):
        return ""
    higher = joined(symmetry.rotations, uniques.lookup.labellings[settled.alike])
    return (
        f"The intensities have more symmetry than {symmetry.name}. Unless the crystals are twinned, or still too few "
        f"to settle their indexing, give a higher space group with --space-group{_such_as(cell, higher)}."
    )


def _predicts_better(
    lower: tuple[Uniques, Settled],
    given: tuple[Uniques, Settled],
    hkl: Integers,
    observations: Table,
    owners: Integers,
    halves: Integers,
) -> bool:
    """Few crystals with many possible labellings can feign a lack of symmetry, but then predict each other worse."""
    numbers = [uniques.numbers(hkl) for uniques, _ in (lower, given)]
    in_both = (np.hstack(numbers) >= 0).all(axis=1)
    scores = [
        held_out_score(own[in_both], observations[in_both], owners[in_both], halves, settled.expected)
        for own, (_, settled) in zip(numbers, (lower, given), strict=True)
    ]
    return scores[0] > scores[1]


def _advice_if_lower(
    cell: Cell, given: Symmetry, lowest: Symmetry, uniques: Uniques, settled: Settled
) -> str:
    labellings, claimed = (
        uniques.lookup.labellings,
        {rotation.tobytes() for rotation in given.rotations * DEN},
    )
    if not (settled.can_doubt and any(each.tobytes() in claimed for each in labellings[settled.unlike])):
        return ""
    found = joined(lowest.rotations, labellings[~settled.unlike])
    return (
        f"The intensities lack the symmetry of {given.name}, so this merge mixes different reflections. "
        f"Give another space group with --space-group{_such_as(cell, found)}."
    )


def _such_as(cell: Cell, rotations: Integers) -> str:
    group = plain_group(cell, rotations)
    return f": {group.hm}, or one like it with screw axes" if group else ""


def _fitted_curves(seed: Intensities, owners: Integers, curves: Curves) -> tuple[Curves, Table]:
    """Fits the crystals' scales and what they have in common by turns. Also the OBSERVATIONs, so scaled."""
    observations, scales = np.zeros(len(owners), OBSERVATION), np.zeros((len(seed.crystals), 2))
    for turn in range(_ROUNDS + 1):
        _scale_all(seed.crystals, seed.reflections, seed.starts, curves, observations, scales)
        if turn == _ROUNDS or (turn and not scales[:, 0].any()):
            break
        used = np.flatnonzero((observations["bin"] >= 0) & ((scales[owners, 0] > 0) | (not turn)))
        out, measured, noise, part = (
            observations[name][used] for name in ("out", "measured", "noise", "partiality")
        )
        nodes = np.minimum(out * (curves.limit_a / curves.resolution_a) ** 2 * _NODES, _NODES - 1).astype(
            np.intp
        )
        if turn:
            # The median crystal has the scale 1 and no fall.
            typical = np.median(scales[scales[:, 0] > 0], axis=0)
            whole = scales[owners[used], 0] * np.exp(-scales[owners[used], 1] * out)
            weights = 1 / (noise / whole**2 + 1)
            values = np.clip(measured / whole, -15 - 8 / np.sqrt(weights), 15 + 8 / np.sqrt(weights))
            offsets = abs(seed.reflections["offset"][used]).astype(np.float64)
            spread, growth, tail = _fitted_partiality(nodes, out, offsets, values, weights)
            # Wilson's statistics give the true intensities a variance of 1. The rest is the model's error.
            excess = weights**2 * ((values - part) ** 2 - part**2 - noise / whole**2)
            error = max(excess.sum() / (weights**2 * (part**2 + ERROR_OF_WHOLE)).sum(), _LEAST_ERROR)
            curves = curves._replace(spread=spread, growth=growth, tail=tail, error=float(error))
            part = tail + (1 - tail) * np.exp(-0.5 * offsets**2 / (spread + growth * out))
        else:
            typical, values, weights = np.array([1.0, 0.0]), measured, np.ones(len(used))
        total = np.bincount(nodes, weights * part**2, _NODES) + 1e-300
        means = np.bincount(nodes, weights * part * values, _NODES) / total
        errors = (
            np.sqrt(np.bincount(nodes, (weights * part * (values - part * means[nodes])) ** 2, _NODES))
            / total
        )
        known = np.flatnonzero((np.bincount(nodes, minlength=_NODES) >= _LEAST_AT_A_NODE) & (errors > 0))
        if len(known):
            # Where there is no signal, the curve is only a unit, and must stay positive.
            logs = curves.log_means[known] + np.log(np.maximum(means, 2 * errors)[known] * typical[0])
            logs -= typical[1] * (known + 0.5) / _NODES * (curves.resolution_a / curves.limit_a) ** 2
            curves = curves._replace(log_means=np.interp(np.arange(_NODES), known, logs))
    return curves, observations


def _fitted_partiality(
    nodes: Integers, out: Floats, offsets: Floats, values: Floats, weights: Floats
) -> tuple[float, float, float]:
    """The `spread`, `growth` and `tail` that best explain how the measurements fall with their offsets."""
    steps, tails = _OFFSET_STEPS, _TAILS[:, None, None, None, None]
    places = nodes * steps + np.minimum(offsets / _OFFSET_STEP, steps - 1).astype(np.intp)
    sums, totals = (
        np.bincount(places, each, _NODES * steps).reshape(_NODES, steps)
        for each in (weights * values, weights)
    )
    outs = np.bincount(nodes, out, _NODES) / np.maximum(np.bincount(nodes, minlength=_NODES), 1)
    variances = _SPREADS[:, None, None] + _GROWTHS[:, None] * outs
    parts = tails + (1 - tails) * np.exp(
        -0.5 * ((np.arange(steps) + 0.5) * _OFFSET_STEP) ** 2 / variances[..., None]
    )
    explained = ((parts * sums).sum(axis=-1) ** 2 / ((parts**2 * totals).sum(axis=-1) + 1e-9)).sum(axis=-1)
    tail, spread, growth = np.unravel_index(np.argmax(explained), explained.shape)
    return float(_SPREADS[spread]), float(_GROWTHS[growth]), float(_TAILS[tail])


@kernel()
def _scale_all(
    crystals: Table, reflections: Table, starts: Integers, curves: Curves, observations: Table, scales: Floats
) -> None:
    for i in range(len(crystals)):
        own = observations[starts[i] : starts[i + 1]]
        observe(crystals[i], reflections[starts[i] : starts[i + 1]], curves, own)
        scales[i, 0], scales[i, 1] = scale(own, curves.error)
