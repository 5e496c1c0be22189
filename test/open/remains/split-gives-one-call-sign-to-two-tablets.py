"""Each side of a split gives the call sign Heron to a tablet of its own, and the sides meet.

An order to Heron should be for one tablet, or be refused. `control` gives two call signs."""
import time

from scenes import two_sides
from common import level, must, promote, stream
from stage import CONTROL, finish, until

m = two_sides()
must(m, 0, "crew", "tablet-1", "--call-sign", "Otter" if CONTROL else "Heron")
promote(m, 3)
must(m, 3, "crew", "tablet-4", "--call-sign", "Heron")
m.split()
assert until(lambda: any(update.get("recovered") for update in stream(m, 4)), 60)
time.sleep(3)
done = m.cli("publish", "--node", f"{m.api(3)},{m.api(0)}", "--urgent", "--to", "Heron", "Go to the school")
level(m, 3, 4)
addressees = [update["for"] for update in stream(m, 4) if update.get("text") == "Go to the school"]
finish(done.returncode or len(addressees[0]) == 1, f"the order is for the members {addressees}; publish exits {done.returncode}")
