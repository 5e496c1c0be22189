"""In the west of a split, urgent updates overtake a long report, and one tablet leaves for the east half way. The east's post recovers what
that has, and is off while the rest of the west joins. The report must be recovered once it is back."""
import concurrent.futures
import time

from common import level, names, promote, seat, site, stop
from stage import accepting, bulk, finish, lines, until


def offer(path: str, body: str, key: str) -> None:
    while m.ask(0, path, body.encode(), {"Idempotency-Key": key}, 120).status != 200:
        time.sleep(0.1)


m = site(7, 3, padded=True)
m.links = dict.fromkeys(m.links, 100)
m.shape()
seat(m, (1, 2, 3, 6))
bulk(m, "before", 300)
level(m, 0, *m.nodes)
m.split([0, 1, 2, 6])
promote(m, 3)
bulk(m, "warm", 300)
pool, before = concurrent.futures.ThreadPoolExecutor(), m.status(0)["packets_made"]
report = pool.submit(offer, "/v1/updates", "report " + "R" * 200_000, "report")
while m.status(0)["packets_made"] <= before:
    time.sleep(0.01)
pool.submit(offer, "/v1/updates/batch?urgent=true", lines("order", 0, 1500), "orders")
assert until(lambda: m.status(1)["packets"] > 1400, 60)
m.split([0, 2, 6])
assert not report.done(), "the report went too fast"
report.result(90)
assert until(lambda: "order-400" in names(m, 3) and not m.status(3)["stranded_branches"], 60)
level(m, 3, 1, 4, 5)
stop(m, 3)
m.split()
level(m, 4, 0, 2, 6)
time.sleep(10)
m.start(3)
accepting(m, 3)
assert until(lambda: "order-1499" in names(m, 3), 60), "nothing more was recovered"
came = until(lambda: "report" in names(m, 3), 30)
finish(came, f"the accepted report is in the stream: {came}; stranded_branches is {[m.status(n)['stranded_branches'] for n in m.nodes]}")
