#!/usr/bin/env python3
"""Promise: runbook.md, "The post is lost": run the same command with the same key, and "Only the missing lines are published." CHANGELOG.md: "`unreadable` now means only a hole in the log".
Steps: `publish --follow --node POST,SPARE` has 5 lines accepted by a spare that took over out of the mesh's reach. The spare is lost and revoked, and the feed goes on at the post.
The operator cannot trust what else the spare accepted, and dismisses it. The log file is whole, so the command is run again from its first line.
Expected: the stream ends up with all 15 lines, as a crew's reports come again after such a theft.
Happens: the running command passes over the 5. The rerun prints 0 for them, says that "no node in reach has" them, and does not publish them. The log has no hole.
control: the spare accepts none of the lines."""
from desk1 import *

m: Mesh = running_site(9, [1])
log = open(f"{HOME}/gauges.log", "a", buffering=1)
follow: list[str] = ["publish", "--follow", "gauges.log", "--key", "gauges", "--node", f"{m.api(0)},{m.api(1)}"]
feeder = spawn(BIN, *follow, "--state", f"{HOME}/first", stdout=sp.DEVNULL, stderr=open(f"{HOME}/said", "w"))
log.write(lines("g", 0, 4)), reach(m, 24, *m.nodes)
m.split(boat_of(m)), accepting(m, 1), log.write(lines("g", 4, 5))
assert until(lambda: "tablet-1 is now the post" in open(f"{HOME}/said").read(), 30)
if CONTROL:
    m.kill(1)
log.write(lines("g", 5, 10))
if not CONTROL:
    reach(m, 30, 1), time.sleep(2), m.kill(1)
assert until(lambda: m.status(0)["term"] > 1 and m.status(0)["accepting"], 60)
must(at(m, 0, "site", "revoke", "tablet-1")), m.split()
if not CONTROL:
    assert until(lambda: m.status(0)["withheld"], 30)
    must(at(m, 0, "republish", "--dismiss", "tablet-1"))
log.write(lines("g", 10, 15))
until(lambda: "g-14" in names(m, 0), 40), feeder.terminate(), feeder.wait(), print(open(f"{HOME}/said").read())
rerun = run(m, *follow, "--state", f"{HOME}/second", timeout=25)
count: int = among(names(m, 0), "g")
finish(count == 15, f"the stream has {count} of 15 lines; the rerun said {rerun.stderr.strip()!r}")
