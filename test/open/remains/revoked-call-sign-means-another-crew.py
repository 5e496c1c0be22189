"""Tablet 2 is renamed Heron. Tablet 3 takes its name as a call sign, and is revoked. An order and a change of duty then go to that name.

Neither should reach Heron. `control` leaves out the revocation."""
import time

from scenes import begin
from common import must, site, stream
from stage import CONTROL, finish

m = begin(site(5))
must(m, 0, "crew", "tablet-2", "--call-sign", "Heron")
must(m, 0, "crew", "tablet-3", "--call-sign", "tablet-2")
if not CONTROL:
    must(m, 0, "site", "revoke", "[tablet-3]")
time.sleep(2)
m.cli("publish", "--node", m.api(0), "--urgent", "--to", "tablet-2", "Return to base")
m.cli("crew", "--node", m.api(0), "tablet-2", "--off-duty")
rings, heron = any(2 in update.get("for", ()) for update in stream(m, 0)), must(m, 0, "crew", "Heron")
finish(not rings and "on duty" in heron, f"the order is for Heron: {rings}; it is listed as {heron!r}")
