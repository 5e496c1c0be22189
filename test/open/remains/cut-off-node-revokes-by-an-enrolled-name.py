"""Tablet 3 is cut off before the first call sign. Tablet 5 then takes the name of tablet 4, which is made a spare with no node in reach.
Tablet 5 is stolen, and that name is revoked at tablet 3.

The command should refuse, or leave tablet 4 in. `control` keeps tablet 3 in reach."""
import time

from scenes import begin
from common import must, publish, site, status
from stage import CONTROL, finish, until

m = begin(site(6))
if not CONTROL:
    m.split([3])
must(m, 0, "crew", "tablet-4", "--off-duty")
must(m, 0, "crew", "tablet-5", "--call-sign", "tablet-4")
assert m.cli("site", "spare", "tablet-4", "--node", "127.0.0.1:9").returncode == 0
time.sleep(20)
done = m.cli("site", "revoke", "tablet-4", "--node", m.api(3))
m.split()
time.sleep(20)
order = publish(m, 0, "order")
is_in = until(lambda: status(m, 4)["delivered"] >= order, 20)
finish(is_in, f"revoke exits {done.returncode}; the honest tablet gets the next update: {is_in}")
