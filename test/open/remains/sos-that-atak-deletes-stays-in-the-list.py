"""A crew presses SOS, and somebody at the post deletes that from ATAK.

`tidecast sos` and the dispatcher's screen should agree. `control` removes it on that screen."""
import time

from scenes import begin
from common import must, site
from gear import cot_in, event, send
from maps import Map
from stage import CONTROL, finish, until

CALL = "crews/tablet-3/sos"
m = begin(site(4))
post, crew = Map(m, 0), Map(m, 3)
cot_in(m)
crew.do("/send", kind="sos", text="three on the roof")
assert until(lambda: must(m, 0, "sos") and post.alerts(), 20)
time.sleep(2)
if CONTROL:
    post.do("/dispatch/remove", target=CALL)
else:
    send(event("deletion", "t-x-d-d", 60, detail=f'<link uid="{CALL}" relation="none" type="none"/><__forcedelete/>'))
time.sleep(6)
listed, shown = must(m, 0, "sos").count("roof"), len(post.alerts())
finish(listed == shown, f"the list has {listed} calls, and the screen {shown}")
