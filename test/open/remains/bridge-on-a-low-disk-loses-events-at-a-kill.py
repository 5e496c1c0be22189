"""The disk of a `cot-in` is too low for its reserve, and then fills. The post is off. The bridge takes 20 markers, and is killed.

They should be published once both are back. `control` leaves room on the disk."""
import os
import signal
import subprocess
import time

from scenes import begin
from common import site
from gear import cot_in, event, send, uids
from stage import CONTROL, HOME, accepting, finish, until

os.mkdir(f"{HOME}/disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "case", f"{HOME}/disk"], check=True)
m = begin(site(3))
if not CONTROL:
    subprocess.run(["fallocate", "-l", "60m", f"{HOME}/disk/photos"], check=True)
bridge = cot_in(m, state="disk/state")
m.kill(0)
if not CONTROL:
    subprocess.run(f"cat /dev/zero >>{HOME}/disk/photos", shell=True, capture_output=True)
send(*(event(f"marker-{i}", "b-m-p-s-m") for i in range(20)))
time.sleep(3)
bridge.stop(signal.SIGKILL)
subprocess.run(["rm", "-f", f"{HOME}/disk/photos"], check=True)
m.start(0)
accepting(m)
cot_in(m, state="disk/state")
finish(until(lambda: len(uids(m)) == 20, 20), f"{len(uids(m))} of 20 markers are published")
