"""A crew's ATAK calls for help through `cot-in` and through its tablet, and ends the call through its tablet alone.

No alert should be left. `control` confirms the device first."""
from scenes import begin
from common import must, site
from crews import Atak, serve
from gear import alert, cot_in, send, uids
from stage import CONTROL, finish, until

m = begin(site(3))
cot_in(m)
serve(m, 1)
serve(m, 2)
caller, other = Atak(1), Atak(2)
if CONTROL:
    must(m, 0, "publish", "--subject", f"devices/{caller.uid}", "tablet-1")
call = alert(caller.uid)
send(call)
caller.send(call)
assert until(lambda: other.alerts and uids(m)[f"{caller.uid}-9-1-1"] == 2, 20)
caller.safe()
assert until(lambda: any("cancellation has reached" in notice for notice in caller.notices()), 20)
finish(until(lambda: not other.alerts, 15), f"another ATAK has the alerts {list(other.alerts)}")
