"""What users are told when a JUNGFRAU's frames are masked, in doubt or lost.

A text that begins with `detector: ` is both a warning in the results and an alarm. The others are alarms.
"""

_BRING_IN_STEP = (
    "Between acquisitions, use sls_detector_put to set nextframenumber higher than any module's, and to give all "
    "receivers the same findex."
)
_DO_NOT_SET_BACK = (
    "Do not set nextframenumber back. If you must, first give each acquisition an id that none has had, with "
    "`sls_detector_put rx_jsonpara acquisition ID` or a higher findex."
)
_MASKED = "detector: some frames lack {}. They enter no verdict, unless the mask hides those pixels. {}"

LOST_PACKETS = _MASKED.format("packets", "Check readnrows, the network, and slsReceiver's socket buffers.")
NO_PORT = _MASKED.format(
    "port {}, and perhaps others", "It is late or silent, or loses packets while rx_padding is 0."
)
MISMATCHED = _MASKED.format(
    "port {}",
    "Its frame numbers or acquisition id differ from the other ports', as after a restart, a missed trigger or a long "
    f"delay. {_BRING_IN_STEP}",
)
OUT_OF_STEP = (
    "detector: port {} is masked, since hits show that it is a shot out of step with the others. The frames of "
    "the run in which it still has pixels hold another shot's there. Synchronise the modules, or arm them all before "
    "the first trigger."
)
OTHER_PULSE = _MASKED.format(
    "port {}", "Its pulse id differs from the other ports'. Arm all modules before the first trigger."
)
OUT_OF_ORDER = (
    "Port {} sends frames whose numbers the gateway has already passed, so they are not used. Either it is late, or "
    f"its numbers differ from the other ports'. {_BRING_IN_STEP}"
)
SKIPPED = (
    "detector: some frames never reach the gateway. Either it is too slow for the stream, or slsReceiver leaves "
    "them out: set rx_zmqfreq 1 and rx_discardpolicy nodiscard."
)
IN_DOUBT = (
    "detector: some frames may hold parts of two acquisitions, which began with the same frame number. They are saved, "
    f"but count as no hit, and enter no verdict or merge. {_DO_NOT_SET_BACK}"
)
START_UNKNOWN = (
    "detector: a machine that may have had this acquisition's first frame was silent. So the run may list a frame or "
    "two before its start as missing, and a pattern by frame number gives no tags. Start that machine's gateway."
)

# These are the reasons for which a whole frame is lost. DROPPED makes a warning of one.
DROPPED = "detector: some frames are dropped. "
NO_ROOM = "The gateway's buffer was full: they came faster than frames could be reduced and saved."
TOO_LITTLE = "Less than half of a frame arrived. Check each module's link, slsReceiver and readnrows."
END_MISSED = (
    "The gateway missed the end of an acquisition. Every frame number up to the next acquisition's first is listed as "
    "missing, which is the most that can have been lost."
)

UNMATCHED = (
    "Frames were lost. Too few ports sent them with the same numbers. Check each module's link and slsReceiver. "
    f"{_BRING_IN_STEP}"
)
NUMBERS_RESTARTED = (
    "The frame numbers have fallen without a new acquisition id, as after a power cycle. This acquisition is saved, "
    f"but lost frames could leave it in doubt which one a port is sending. {_DO_NOT_SET_BACK}"
)
NUMBERS_MISSED = "Frame numbers {} to {} went by while the gateway was down. Any such frames are in no run."
