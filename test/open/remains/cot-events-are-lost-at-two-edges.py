"""20 markers wait in a `cot-in` for the post. Its folder is deleted, and it is killed at once.

They should be published once both are back. `control` kills it 2 s later."""
import shutil
import signal
import time

from scenes import begin
from common import site
from gear import cot_in, event, send, uids
from stage import CONTROL, HOME, accepting, finish, until

m = begin(site(3))
bridge = cot_in(m)
m.kill(0)
send(*(event(f"marker-{i}", "b-m-p-s-m") for i in range(20)))
time.sleep(3)
shutil.rmtree(f"{HOME}/state", ignore_errors=True)
time.sleep(2 * CONTROL)
bridge.stop(signal.SIGKILL)
m.start(0)
accepting(m)
cot_in(m)
finish(until(lambda: len(uids(m)) == 20, 20), f"{len(uids(m))} of 20 markers are published")
