"""Running seeds in bulk, and looking closely at one."""

import asyncio
import logging
import traceback

from beamloop.sim.seeded.run import run_seed


def failures_of(seed: int) -> tuple[int, list[str]]:
    logging.disable()
    try:
        report, _ = run_seed(seed)
    except Exception as error:
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        place = traceback.extract_tb(error.__traceback__)[-1]
        return seed, [f"A node crashed: {error!r} in {place.name}, {place.filename}:{place.lineno}"]
    finally:
        logging.disable(logging.NOTSET)
    return seed, [f"{check.name}: {check.detail}" for check in report.checks if check.status == "failed"]


class _VirtualTime(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        return f"{asyncio.get_running_loop().time():8.3f}  {record.name}: {super().format(record)}"


def explain_seed(seed: int) -> bool:
    """Print the nodes' log, the faults and the report. Returns whether it passed."""
    handler = logging.StreamHandler()
    handler.setFormatter(_VirtualTime())
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    report, record = run_seed(seed)
    for fault in record.faults:
        print(f"{fault['t']:8.3f} to {fault['until_t']:.3f}  {fault['kind']} {fault['target']}")
    print(*report.lines(), sep="\n")
    return report.passed
