"""The client's part in a trial: it starts it, says that it is still there, and cancels it when it is interrupted."""

import time
from collections.abc import Callable
from contextlib import suppress

from beamloop.errors import BeamloopError, InputError, Unreachable
from beamloop.model.trials import Trial, TrialRequest

PATIENCE_S = 30.0
RETRY_PAUSE_S = 0.1
ENDS_BY_ITSELF = "A trial ends by itself without its client: `beamloop try` shows where it left the knobs."
GOES_ON = "A tune goes on without its client: `beamloop tune` shows it, and `beamloop steer --stop` ends it."

Post = Callable[[str, object], Trial]


def attend(post: Post, request: TrialRequest, show: Callable[[Trial], object], *, wait: bool = True) -> Trial:
    """Returns the trial once it has ended. `show` is given each state, the last one also after an interruption.

    Without `wait`, it returns the first state.
    """
    showing = False  # An error of beamloop's own is then the caller's, and says nothing of the API.
    try:
        trial = _patiently(post, request, "trials", request)
        while wait and trial.state == "running":
            showing = True
            show(trial)
            showing = False
            trial = later_state(post, request)
    except BaseException as error:
        if showing or not isinstance(error, InputError | Unreachable):
            # It may never have begun. Otherwise it ends by itself, for want of a client.
            with suppress(BeamloopError):
                show(end_trial(post, request))
        raise
    show(trial)
    return trial


def later_state(post: Post, request: TrialRequest) -> Trial:
    """The trial's next state. The call takes 0.25 s while the trial runs, and shows that its client is there."""
    return _patiently(post, request, f"trials/{request.id}/hold", {})


def end_trial(post: Post, request: TrialRequest) -> Trial:
    """Cancels it, and returns it once it has ended."""
    trial = _patiently(post, request, f"trials/{request.id}/cancel", {})
    while trial.state == "running":
        trial = later_state(post, request)
    return trial


def _patiently(post: Post, request: TrialRequest, path: str, body: object) -> Trial:
    deadline_s = time.monotonic() + PATIENCE_S
    while True:
        try:
            return post(path, body)
        except Unreachable as error:
            if time.monotonic() > deadline_s:
                raise Unreachable(f"{error} {GOES_ON if request.tune else ENDS_BY_ITSELF}") from None
            time.sleep(RETRY_PAUSE_S)
