#!/usr/bin/env python3
"""Promises A16, A18. CHANGELOG.md: "Stations with one host name no longer share a default key."

The weir's station followed its log with no --key under 89f110f. A second station, with the same host name and path and its own --subject, is then set up on this release.
Both write the minute and a state.
Expected: the bridge's ten lines are published.
What happens: they are compared with the weir's, under the earlier default key, and left out.
`control` runs the weir's on this release too.
"""
from common import *

m = site()
os.mkdir(f"{HOME}/log")
streams: dict[str, Stream] = {who: Stream(m, 2, "--subject", f"gauges/{who}") for who in ("weir", "bridge")}
for who, program, flood in (("weir", BIN if CONTROL else beside("89f110f"), 3), ("bridge", BIN, 6)):
    os.mkdir(f"{HOME}/{who}")
    with open(f"{HOME}/{who}/gauge.log", "w") as file:
        file.writelines(f"2030-01-31T09:{minute:02d}Z {'FLOOD' if minute >= flood else 'normal'}\n" for minute in range(10))
    spawn("unshare", "-m", "sh", "-c", f"mount --bind {who} log && exec {program} publish --node {m.api(0)} --follow log/gauge.log --state log/state --subject gauges/{who}",
          stdout=sp.DEVNULL, stderr=open(f"{HOME}/{who}.said", "w"))
    until(lambda: len(streams[who].got) == 10, 15)
assert len(streams["weir"].got) == 10
finish(len(streams["bridge"].got) == 10, f"{len(streams['bridge'].got)} of the bridge's 10 lines came; it said {read(HOME + '/bridge.said').replace(HOME, '').strip()!r}")
