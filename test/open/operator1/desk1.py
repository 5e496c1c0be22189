"""What these cases share, beside office.py, which is a copy of upgrade/office.py."""
from office import *


def panel_of(m: Mesh, post: int = 0) -> list[int]:
    return [int(name.split("-")[1]) for name in m.status(post)["panel"] if name != "post"]


def running_site(size: int, spares: list[int]) -> Mesh:
    """A site with 20 updates on every node, whose spares could take over."""
    m = site(size, spares=spares)
    m.start(*m.nodes), accepting(m), bulk(m, "before", 20), reach(m, 20, *m.nodes), seated(m)
    return m


def boat_of(m: Mesh) -> list[int]:
    """Spare 1, and just enough of the panel for it to take over."""
    panel = panel_of(m)
    return [1] + [n for n in panel if n != 1][:2 if 1 in panel else 3]


def objections(m: Mesh, post: int) -> list[str]:
    """The lines of `status` for which step 2 of the runbook's "The end of an incident" waits."""
    signs = ("Waiting", "Wait at the post", "Stranded", "WARNING", "Unanswered")
    return [line for line in must(m.cli("status", "--node", m.api(post))).stdout.splitlines() if line.startswith(signs)]


def final_record(m: Mesh, post: int) -> tuple[list[str], str]:
    """Steps 2 and 3 there. Returns all that would stop the operator from wiping the machines, and record.tsv."""
    until(lambda: not objections(m, post), 10), time.sleep(5), at(m, post, "status")
    found = objections(m, post)
    export, read = run(m, "export", m.dir(post), STICK), run(m, "read", STICK)
    return found + [done.stderr for done in (export, read) if done.returncode], read.stdout
