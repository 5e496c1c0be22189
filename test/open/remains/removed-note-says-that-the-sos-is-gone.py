"""A crew presses SOS, and adds the note "SOS: one is injured". The dispatcher removes the note, and the call stands.

The crew should not be told that its SOS is gone. `control` begins the note with other words."""
import time

from scenes import begin
from common import must, site
from maps import Map
from stage import CONTROL, finish, until

m = begin(site(4))
post, crew = Map(m, 0), Map(m, 3)
crew.ask("/position?lat=51.8&lon=5.05", "")
crew.do("/send", kind="sos", text="three on the roof")
crew.do("/send", kind="note", text="SOS: " * (not CONTROL) + "one is injured")
notes = until(lambda: [key for key in post.drawn() if key.startswith("report ")], 20)
time.sleep(2)
post.do("/dispatch/remove", target=notes[0])
assert until(lambda: "injured" not in (calls := must(m, 0, "sos")) and "roof" in calls, 20)
told = [alert["text"] for alert in until(crew.alerts, 5)]
finish(not told, f"the call stands, and the crew's tablet rings for {told}")
