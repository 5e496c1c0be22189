"""The post accepts versions 1 and 2 of a file. Version 1 is retried under its key at a promoted spare. All must end with version 2."""
import http.client

from common import get, level, promote, publish, seat, site, state
from stage import finish, until


def offer(n: int, key: str, data: bytes) -> bool:
    connection = http.client.HTTPConnection(m.api(n), timeout=60)
    connection.request("PUT", "/v1/files/plan", data, {"Idempotency-Key": key})
    return connection.getresponse().status == 200


m = seat(site(7, 3))
m.split([0, 1, 2])
assert until(lambda: offer(0, "one", b"version 1"), 60) and until(lambda: offer(0, "two", b"version 2"), 60)
publish(m, 0, "open", "roads/west")
promote(m, 3)
publish(m, 3, "open", "roads/east")
assert until(lambda: offer(3, "one", b"version 1"), 60)
m.split()
assert until(lambda: all({"roads/west", "roads/east"} <= state(m, n).keys() for n in m.nodes), 90)
level(m, 3, *m.nodes)
seen = {get(m, n, "plan") for n in m.nodes}
finish(seen == {b"version 2"}, f"the seven nodes give {seen}")
