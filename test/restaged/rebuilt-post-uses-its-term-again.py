"""A post that has started only once is rebuilt with an empty log, on 16 new sites. Its term must go up each time, and not by a coin's toss."""
import json
import shutil

from common import Mesh, site, stop
from stage import HOME, accepting, finish


def term_of_next_update(m: Mesh) -> int:
    accepting(m)
    return int(json.load(m.ask(0, "/v1/updates", "an update", timeout=60))["cursor"].split(".")[1])


for _ in range(16):
    m = site(3)
    m.start(*m.nodes)
    first = term_of_next_update(m)
    stop(m, 0)
    shutil.rmtree(m.log(0))
    m.start(0)
    if (second := term_of_next_update(m)) <= first:
        finish(False, f"the term was {first} before the rebuilding, and {second} after it")
    stop(m, *m.nodes)
    shutil.rmtree(f"{HOME}/site")
finish(True, "the term went up each time")
