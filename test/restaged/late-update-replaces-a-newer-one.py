"""A promoted spare sets two values and a file. Later the post changes all three, and is promoted. The spare's late updates must change nothing."""
import time

from common import get, level, must, promote, publish, put, seat, site, state, stream
from stage import finish, until

m = seat(site(7, 3))
publish(m, 0, "unknown", "bridges/4")
publish(m, 0, "planned", "shelters/school")
level(m, 0, *m.nodes)
m.split([0, 1, 2])
promote(m, 3)
publish(m, 3, "open", "bridges/4")
publish(m, 3, "in use", "shelters/school")
put(m, 3, "plan", b"older plan")
time.sleep(10)
publish(m, 0, "closed", "bridges/4")
must(m, 0, "publish", "--subject", "shelters/school", "--remove")
put(m, 0, "plan", b"newer plan")
promote(m, 0, rank=2)
m.split()
assert until(lambda: sum("recovered" in u for u in stream(m, 1)) >= 4, 90), "nothing was recovered"
level(m, 0, *m.nodes)
assert any(u.get("text") == "open" and "recovered" in u for u in stream(m, 1)), "the spare's side won"
seen = {(s.get("bridges/4"), s.get("shelters/school"), get(m, n, "plan")) for n in m.nodes for s in [state(m, n)]}
finish(seen == {("closed", None, b"newer plan")}, f"the bridge, the removed shelter and the plan are {seen}")
