"""The gauge starts a new file, and the post and the runbook's command are then killed and started again. The next lines must be published, once."""
from common import site, status
from feeds import follow, rotate, write
from stage import accepting, finish, until


def has(count: int, seconds: int = 20) -> bool:
    return bool(until(lambda: m.status(0)["delivered"] == count, seconds))


m = site(3)
m.start(*m.nodes)
accepting(m)
publisher = follow(m)
write(0, 100)
assert has(100)
rotate()
write(100, 100)
assert has(200)
publisher.kill()
m.kill(0)
m.start(0)
follow(m)
write(200, 100)
finish(has(300, 30), f"{status(m, 0)['delivered']} of 300 lines are published")
