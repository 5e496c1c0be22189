#!/usr/bin/env python3
"""Promises B7, C6. No fault. Five nodes hear each other. Each has one radio that sends 500 kbit/s in all (about 50 packets/s), and they do not share air.
The post can send each packet once and the tablets can pass it round, so the site can carry about 45 a second.
Expected: from 60 to 90 s every tablet gets at least 25 a second, which is a lenient bar. Instead all take the whole stream from the post, and get a quarter of its radio.
`control` limits only the post's radio. A number among the arguments replaces the kbit/s."""
from common import *
threading.excepthook = lambda _: None
KBIT = int(next((a for a in sys.argv[2:] if a.isdigit()), 500))
m = mesh(5, itertools.combinations(range(5), 2))
sp.run("tc qdisc del dev lo root", shell=True)
sp.run(["tc", "-batch", "-"], text=True, check=True, input="qdisc add dev lo root handle 1: htb\n" + "".join(
    f"class add dev lo parent 1: classid 1:{n + 2} htb rate {KBIT}kbit burst 3000 cburst 3000 quantum 1500\nqdisc add dev lo parent 1:{n + 2} pfifo limit 64\n"
    f"filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip src {m.ip(n)} flowid 1:{n + 2}\n" for n in ([0] if CONTROL else m.nodes)))
m.start(*m.nodes), accepting(m, 0, 60), feed(m, "f", 300), time.sleep(60)
sent = lambda: {c.split()[2]: int(c.split("Sent ")[1].split()[0]) for c in sp.getoutput("tc -s class show dev lo").split("\n\n") if "Sent" in c}
before, air, began = [m.status(n)["delivered"] for n in m.nodes], sent(), now()
time.sleep(30)
worst = min(m.status(n)["delivered"] - before[n] for n in m.nodes) / (now() - began)
finish(worst >= KBIT / 20, f"the worst tablet gets {worst:.1f} updates a second; kbit/s sent by each radio, the post's first: {[round((v - air[k]) / 125 / 30) for k, v in sorted(sent().items())]}")
