"""A map's disk is full before it first runs. Its crew presses SOS while the node is down, and the map restarts.

The call should reach the post. `control` leaves room on the disk."""
import json
import os
import subprocess
import time

from scenes import begin
from common import must, site
from crews import Map
from stage import CONTROL, HOME, finish, until

m = begin(site(4))
os.mkdir(f"{HOME}/disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "case", f"{HOME}/disk"], check=True)
if not CONTROL:
    subprocess.run(f"cat /dev/zero >{HOME}/disk/photos", shell=True, capture_output=True)
screen = Map(m, 3, folder="disk")
assert until(lambda: screen.look().get("name"), 20)
m.kill(3)
assert screen.ask("/send", json.dumps({"key": "first-press", "kind": "sos", "text": "taking water"})).status < 300
time.sleep(3)
screen.proc.terminate()
screen.proc.wait()
m.start(3)
Map(m, 3, folder="disk")
finish(until(lambda: "taking water" in must(m, 0, "sos"), 30), f"the post lists {must(m, 0, 'sos')!r}")
