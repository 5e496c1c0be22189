"""The runbook's own command for a gauge's log."""
import pathlib
import re
import shlex
import subprocess
from typing import Any

from common import Mesh
from stage import BIN, HOME, spawn

LOG = pathlib.Path(HOME, "gauges.log")


def follow(m: Mesh) -> Any:
    """Starts it, with this site's post in place of the runbook's addresses."""
    runbook = (pathlib.Path(__file__).parents[2] / "docs/operating/runbook.md").read_text()
    [words] = re.findall(r"^tidecast (publish .*gauges\.log.*) --node \S+$", runbook, re.M)
    LOG.touch()
    return spawn(BIN, *shlex.split(words), "--node", m.api(0), stdout=subprocess.DEVNULL)


def write(first: int, count: int) -> None:
    with LOG.open("a") as log:
        log.writelines(f"gauge-{n} level 12.75 m, rising, battery 87%, signal -71 dBm\n" for n in range(first, first + count))


def rotate() -> None:
    for old, new in (".1", ".2"), ("", ".1"):
        if (path := pathlib.Path(f"{LOG}{old}")).exists():
            path.rename(f"{LOG}{new}")
    LOG.touch()
