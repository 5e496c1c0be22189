"""A log has 300 hourly files, and `publish --follow` may open 256.

It should publish every line. `control` has 100 files."""
import datetime
import os
import subprocess

from scenes import begin
from common import site, status
from stage import BIN, CONTROL, HOME, finish, spawn, until

FILES = 100 if CONTROL else 300
m = begin(site(3))
os.mkdir(f"{HOME}/logs")
for i in range(FILES + 1):
    hour = datetime.datetime(2026, 1, 1) + datetime.timedelta(hours=i)
    with open(f"{HOME}/logs/gauges.log" + f".{hour:%Y-%m-%d_%H}" * (i < FILES), "w") as file:
        file.writelines(f"{hour:%Y-%m-%dT%H}:{minute:02}:00 level {i + minute}\n" for minute in range(10))
    os.utime(file.name, (hour.timestamp() + 3599, hour.timestamp() + 3599))
spawn("prlimit", "--nofile=256:256", BIN, "publish", "--node", m.api(0), "--follow", "logs/gauges.log", "--key", "gauges", "--state", "state",
      stdout=subprocess.DEVNULL)
due = 10 * (FILES + 1)
finish(until(lambda: status(m, 0)["delivered"] - 10 == due, 60), f"{status(m, 0)['delivered'] - 10} of {due} lines are published")
