#!/usr/bin/env python3
"""Promise M8; bridges.md: a topic that becomes urgent "keeps its order". 800 KB wait behind a link of 50 KB/s, with "open" on
g/gate at its end. The bridge is started with --urgent-topic g/gate, and "shut" is sent. Two seconds later the bridge is stopped and started (`broker`: the broker is
restarted cleanly). Expected: open, shut. The stream has shut, open. `control` leaves out the restart."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from gear import *
m, broker, flags = site(), Broker(extra="listener 1884 0.0.0.0\n"), ["--broker", "127.0.0.1:1884", "--topic", "g/#"]
mqtt(m, *flags).stop()
sense([("g/camera", f"p-{i} ".ljust(10000, "x")) for i in range(80)] + [("g/gate", "open")])
slow_port(1884, 50000); flags += ["--urgent-topic", "g/gate"]
began, bridge = now(), Bridge(m, "mqtt", *flags); time.sleep(8)
sense([("g/gate", "shut")]); time.sleep(2)
if CONTROL: pass
elif "broker" not in sys.argv: bridge.stop(); bridge = Bridge(m, "mqtt", *flags)
else: broker.stop(); broker.start()
assert until(lambda: m.status(0)["delivered"] >= 82, 100); took = now() - began; quiet(m, still=3)
got = [json.loads(b)["text"] for b in stream(m) if b"g/gate" in b]
finish(got == ["open", "shut"], f"g/gate has {got}; all was read in {took:.0f} s")
