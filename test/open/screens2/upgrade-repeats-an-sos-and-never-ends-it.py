#!/usr/bin/env python3
"""CHANGELOG.md: saved maps open as they are. map.md: an SOS "goes by itself when its crew ends it". G33.

Under 89f110f (beside PROGRAM, with 89f110f-map) a crew sends an SOS from its map. The site is upgraded, and the crew then ends the SOS.
Expected: it leaves the panels, and ATAK's chat has it once. Happens: it goes on sounding, and ATAK has it twice.
`control` runs the new release throughout."""
import signal
from screens import *

m = site(binary=BIN if CONTROL else beside("89f110f"))
out = serve(m, 2)
(caller, boat), atak = [Map(m, n, "tidecast-map" if CONTROL else "89f110f-map") for n in (1, 2)], Atak(2)
caller.fix(51.1), caller.do("/send", kind="sos", text="sinking")
assert until(lambda: boat.panel() and atak.lines, 10)
caller.stop(), boat.stop(), out.terminate(), out.wait(), m.kill(*m.nodes, how=signal.SIGTERM), time.sleep(2), m.kill(*m.nodes)
m.binary = BIN
m.start(*m.nodes), accepting(m), serve(m, 2), atak.connect()
caller, boat = Map(m, 1), Map(m, 2)
time.sleep(5), caller.do("/send", kind="safe")
assert until(lambda: boat.reports("safe"), 20)
time.sleep(8)
lines = [line for line in atak.lines.values() if "sinking" in line]
finish(len(lines) == 1 and not any("sinking" in text for text in boat.panel()), f"the panel has {boat.panel()}, and ATAK's chat {lines}")
