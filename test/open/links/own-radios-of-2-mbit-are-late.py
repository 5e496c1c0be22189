#!/usr/bin/env python3
"""The post and four tablets each have one radio of 2 Mbit/s for all their links, with Linux's usual queue of 1,000, and share no air.
The post is offered 500 a second, which is over the cut. From 60 s on, 99% of updates should arrive within 5 s.
`control` gives the radios a queue of 32."""
import datetime, itertools, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import *

sp.run(["mount", "-t", "tmpfs", "case", HOME], check=True)
m = mesh(5, itertools.combinations(range(5), 2))
radios = {f"1:f{n + 1:02x}": m.ip(n) for n in m.nodes}
sp.run(["tc", "-batch", "-"], text=True, check=True,
       input="class add dev lo parent 1: classid 1:f00 htb rate 100000kbit burst 3000 cburst 3000 quantum 1500\n" + "".join(
           f"class add dev lo parent 1:f00 classid {radio} htb rate 1kbit ceil 2000kbit burst 1 cburst 3000 quantum 1500\n"
           f"qdisc add dev lo parent {radio} pfifo limit {32 if CONTROL else 1000}\n" for radio in radios))
sp.run(["nft", "-f", "-"], text=True, check=True, input="table ip air { chain out { type filter hook output priority 5\n" + "".join(
    f"ip saddr {ip} meta l4proto udp meta priority set {radio}\n" for radio, ip in radios.items()) + "}\n}\n")
m.start(*m.nodes), accepting(m, seconds=60), feed(m, "live", 500), time.sleep(60)

reader, took = spawn(m.binary, "subscribe", "--node", m.api(1), "--json", "--from", m.status(1)["delivered"] + 1, stdout=sp.PIPE), []


def read():
    for update in map(json.loads, reader.stdout):
        took.append(time.time() - datetime.datetime.fromisoformat(update["time"]).timestamp())


threading.Thread(target=read, daemon=True).start()
time.sleep(80)
assert took, "the reader got nothing"
p99 = sorted(took)[len(took) * 99 // 100]
finish(p99 < 5, f"tablet 1 gets {len(took) / 80:.0f} updates a second, with a p99 of {p99:.1f} s")
