"""An outline that comes through `cot-in` grows from 20 to 40 KB.

The state should not go on giving the smaller one. `control` has it grow to 30 KB."""
from scenes import begin, held
from common import site
from gear import cot_in, event, send, uids
from stage import CONTROL, finish, until

m = begin(site(3))
cot_in(m)
for count, (word, size) in enumerate([("early", 20_000), ("later", 30_000 if CONTROL else 40_000)], 1):
    send(event("flooded", "u-d-f", 86400, detail=f"<remarks>{word * (size // 5)}</remarks>"))
    assert until(lambda: uids(m)["flooded"] == count, 20)
is_old = "early" in held(m, 0, "cot/flooded")[0]
finish(not is_old, f"the state has the earlier outline: {is_old}")
