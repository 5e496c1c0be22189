"""Another site's stick is read in this site's folder, beside its node.

`read` should refuse it. `control` gives `--site`."""
import shutil
import time

from scenes import begin
from common import site, status, stop
from stage import CONTROL, HOME, finish

m = begin(site(3))
time.sleep(4)
assert m.cli("export", m.dir(0), f"{HOME}/stick").returncode == 0
stop(m, *m.nodes)
shutil.rmtree(f"{HOME}/site")
m = begin(site(3))
done = m.cli("read", f"{HOME}/stick", *["--site", status(m, 0)["site"]] * CONTROL)
finish(done.returncode, f"`read` exits {done.returncode}, with {len(done.stdout.splitlines())} of the other site's updates")
