#!/usr/bin/env python3
"""Promise M8; bridges.md: "A topic that becomes urgent, or ceases to be, keeps its order." 800 KB wait behind a broker link of 50 KB/s, with "open" (QoS 1) on g/gate at their end.
The bridge is started with --urgent-topic g/gate, and "shut" is sent at QoS 0. Expected: open, shut. `control` sends it at QoS 1."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from gear import *
zero = True
m, broker, flags = site(rate=100, padded=True), Broker(extra="listener 1884 0.0.0.0\n"), ["--broker", "127.0.0.1:1884", "--topic", "g/#"]
mqtt(m, *flags).stop()
if zero: sense([("g/1", f"p-{i} ".ljust(10000, "x")) for i in range(80)]); slow_port(1884, 50000)
else: sense((f"g/{i % 10}", f"r-{i} {os.urandom(40).hex()}") for i in range(40000 if CONTROL else 100000))
sense([("g/gate", "open")]); got = []
def read():
    for line in m.ask(0, "/v1/updates?from=1", timeout=300):
        if b"g/gate" in line: got.append("open" if b"open" in line else "shut")
threading.Thread(target=read, daemon=True).start()
bridge = Bridge(m, "mqtt", *flags, "--urgent-topic", "g/gate"); time.sleep(8)
sense([("g/gate", "shut")], qos=int(not zero or CONTROL))
assert until(lambda: len(got) >= 2, 200), f"only {got} came"
finish(got == ["open", "shut"], f"the stream has {got}; the bridge said {bridge.said()[-200:]!r}")
