"""Every condition, with what it means and what to do. Within one severity, causes come before their effects.

Any conditions can hold together. So each says what it does to the data itself, and none says that frames are saved or
that nothing is lost. Only `answers` says so, from counts.
"""

from typing import NamedTuple

from beamloop.api.conditions.documents import Severity

OUTAGE, OUTAGE_TITLE = "outage", "Saving was at risk"
DATA_LOST = "data_lost"
NO_ANSWER = "No answer from"
STEADY_S = 2.0


class Kind(NamedTuple):
    severity: Severity
    title: str
    data: str
    action: str
    saving: str = ""  # If it puts data at risk: the answer to "Are frames being saved?".
    explained_by: tuple[str, ...] = ()  # It is left out while one of these conditions holds.
    steady_s: float = STEADY_S  # It begins and ends once its cause has been there, or gone, for so long.


_HARMLESS = "This does not affect saving."
_NOTHING = "Nothing, unless it surprises you."
_SUPPORT = "If it lasts, call the beamline's computing support."
_START = "Check that its machine is on, and run `beamloop up` there."
_KEPT = "Their pixels are kept as near misses only while senders keep up and edge disks are under half full."


def _note(title: str, data: str, action: str) -> Kind:
    return Kind("info", title, data, action, steady_s=0.0)


KINDS = {
    "not_saving": Kind(
        "critical",
        "New frames cannot be saved",
        "New frames wait in memory for about a minute at most, and are then lost.",
        "Close the shutter. Start the nodes and senders that are down, or free their disks.",
        saving="No, new frames are not saved",
    ),
    "gateway_down": Kind(
        "critical",
        "The connection to the detector is down",
        "Frames that the detector takes now are not counted, and may be lost.",
        "Start the detector's gateway or sender again.",
        saving="Probably not",
    ),
    "frames_dropped": Kind(
        "critical",
        "Some frames are not reaching the disks",
        "Those frames are lost unless they arrive soon.",
        "Check the detector's senders and the network. If there are too many hits, lower the frame rate.",
        saving="No, only some are saved",
        explained_by=("not_saving",),
    ),
    "disk_filling": Kind(
        "critical",
        "A disk will soon be full",
        "Once the disks are full, new frames are lost.",
        "Lower the frame rate, or free space on that disk. Ask computing support to check the link to the archive.",
        saving="Yes, but not for long",
    ),
    # It may never end, so it comes after the other critical ones, and hides none of them.
    DATA_LOST: Kind(
        "critical",
        "Saved data can no longer be found",
        "Both copies of some frames are out of reach. They are lost unless a disk comes back.",
        "Do not wipe any disk. Start every node, and call the beamline's computing support. If the frames are gone "
        "for good, acknowledge that.",
        saving="Some saved frames are gone",
    ),
    "edge_down": Kind(
        "warning",
        "A node that saves frames is down",
        "The frames that it holds lack a copy until they are copied again. New frames need two other nodes.",
        f"{_START} Stop no other node. {_SUPPORT}",
        saving="Yes, but some have one copy",
        explained_by=("not_saving",),
    ),
    "disk_fault": Kind(
        "warning",
        "A disk is full or failing",
        "That node may be unable to save, so the others have less to spare.",
        "Free, check or replace the disk.",
        saving="Yes, but a disk is in trouble",
    ),
    "one_copy": Kind(
        "warning",
        "Some frames have only one safe copy",
        "One more failure could lose them. They are copied as soon as there is room.",
        f"Stop no machine until this has ended. {_SUPPORT}",
        saving="Some have only one copy",
        explained_by=("not_saving", "edge_down"),
    ),
    "saving_slow": Kind(
        "warning",
        "Saving is falling behind",
        "The hits are counted, but their pixels wait to be saved, and are lost if they wait too long.",
        "Lower the frame rate or the hit rate, or check the network between the edge nodes.",
        saving="Yes, but late",
        explained_by=("not_saving", "frames_dropped"),
    ),
    "control_down": Kind(
        "warning",
        "Steering is out of order",
        "Saving does not depend on it, but moves may be refused and results may be late.",
        f"Start the store and agent nodes that are down, or do what the details say. {_SUPPORT}",
    ),
    "node_down": Kind(
        "warning",
        "A node does not answer",
        "Saving does not depend on it. Results may be late if it has no standby.",
        f"{_START} {_SUPPORT}",
    ),
    "archive_unreachable": Kind(
        "warning",
        "The archive is not taking frames",
        "The beamline's disks must keep the frames meanwhile, and fill up.",
        f"Check the link to the compute centre, and the archive nodes. {_SUPPORT}",
        explained_by=("not_saving", "edge_down"),
    ),
    "network": Kind(
        "warning",
        "Some nodes cannot reach each other",
        "Saving and results take another way if there is one.",
        f"Check the network and the addresses in the cluster file. {_SUPPORT}",
        explained_by=("not_saving", "edge_down"),
    ),
    "jet_off": Kind(
        "warning",
        "The jet has stopped, or misses the beam",
        "The frames are empty, so beam time is being wasted.",
        "Look at the injector. Restart the flow, or move the jet back into the beam.",
    ),
    "no_beam": Kind(
        "warning",
        "There is no beam",
        "The frames' monitor reads zero or is negative. Sample is being wasted if the jet runs.",
        "Check the shutter and the state of the source. Turn the sign of a monitor with negative pulses.",
    ),
    "threshold": Kind(
        "warning",
        "The threshold or mask rejects most hits",
        f"The rejected frames do not count as hits. {_KEPT} Kept ones can be exported.",
        "Put the threshold or the mask back, as in `beamloop steer min_peaks=12`.",
    ),
    "false_hits": Kind(
        "warning",
        "Most hits do not index, and may be noise",
        "They raise the hit rate, fill the disks and hold up the indexing of real hits.",
        "Look at the live view. If it shows noise, raise the threshold, as in `beamloop steer min_peaks=12`.",
        explained_by=("geometry", "no_cell"),
    ),
    "no_hits": Kind(
        "warning",
        "There are no hits",
        "No frame shows a crystal.",
        "Check that the sample has not run out or settled. The live view shows what the detector sees.",
        explained_by=("jet_off", "no_beam", "threshold"),
    ),
    "waits_for_person": Kind(
        "warning",
        "A move waits for a person",
        "The frames belong to no setting until the move is confirmed.",
        "Set the knob by hand, and confirm that on the page or with `beamloop steer --confirm`.",
        steady_s=0.0,
    ),
    "detector": Kind(
        "warning",
        "The detector or its sender has a fault",
        "Some frames may be refused, incomplete or left out of the results.",
        "Do what the details say.",
    ),
    "instrument": Kind(
        "warning",
        "A motor or the frame counter has a fault",
        "The frames may belong to no setting, and moves may be refused.",
        "Do what the details say.",
        explained_by=("not_saving", "gateway_down", "control_down"),
    ),
    "ice": Kind(
        "warning",
        "There is ice in the beam",
        "Frames that show only ice do not count as hits.",
        "Check the nozzle for ice, whose strong spots can harm the detector.",
    ),
    "geometry": Kind(
        "warning",
        "The geometry or the unit cell does not fit",
        "The yield is too low until the hits are indexed again.",
        "Apply the correction that the page or `beamloop advice` offers.",
    ),
    "indexing_stopped": Kind(
        "warning",
        "The compute centre is not indexing",
        f"{_HARMLESS} The waiting hits are indexed later.",
        f"Check the workers and the link to the compute centre. {_SUPPORT}",
        explained_by=("not_saving",),
    ),
    "no_frames": Kind(
        "warning",
        "No frames are arriving from the detector",
        "If the detector is taking frames, they may be lost.",
        "Nothing, if the detector was stopped on purpose. Otherwise arm it, and check its sender.",
        explained_by=("not_saving", "gateway_down", "frames_dropped"),
    ),
    "results_late": Kind(
        "warning",
        "The results on show are out of date",
        "The newest frames are not counted yet.",
        f"Judge no move until they do. {_SUPPORT}",
        explained_by=("not_saving", "gateway_down"),
        steady_s=4.0,
    ),
    "other": Kind(
        "warning",
        "A node reports a fault",
        "The details say what it affects.",
        "Do what the details say.",
    ),
    "one_disk": _note(
        "Both copies of each frame are on one disk",
        "The loss of that disk would take both.",
        "Before the next beam time, give the second edge node a disk of its own.",
    ),
    "archive_setup": _note(
        "The archive is not set up as it should be",
        "The beamline's disks may have to keep the frames meanwhile, and fill up.",
        "Do what the details say when there is time.",
    ),
    "node_restarted": _note("A node died and was restarted", "It catches up by itself.", _NOTHING),
    "catching_up": _note("A node is starting or catching up", "Results may be late.", "Wait.")._replace(
        steady_s=STEADY_S
    ),
    "workers_down": _note(
        "Some indexing workers do not answer", "The others take their hits.", "Start them again by day."
    )._replace(steady_s=STEADY_S),
    "frames_missing": _note(
        "This setting lacks some frames",
        "The results leave them out, and say how many there are.",
        _NOTHING,
    ),
    "frame_numbers": _note(
        "Some frames came with wrong numbers",
        "They are not counted.",
        "Check the detector's sender.",
    ),
    "drop_outs": _note(
        "The jet or the beam drops out now and then",
        "The empty frames cost beam time.",
        "Check the jet if this goes on.",
    )._replace(explained_by=("jet_off", "no_beam"), steady_s=STEADY_S),
    "near_misses": _note(
        "The threshold or mask rejects some hits",
        f"Those frames do not count as hits. {_KEPT}",
        _NOTHING,
    )._replace(explained_by=("threshold",)),
    "stray_spots": _note(
        "Some spots are not from the sample's crystals",
        "They do not count towards the yield.",
        "Do what the details say when there is time.",
    ),
    "no_cell": _note(
        "No unit cell is known yet",
        "The hits are indexed once there is one.",
        "Accept the cell that the page or `beamloop advice` offers.",
    ),
    "remark": _note(
        "There is a remark on this setting",
        _HARMLESS,
        _NOTHING,
    ),
}
