"""A bit flips in the file system's record of each file that has a queued routine report. After each of two starts, an SOS must be queued at once."""
import pathlib

from cards import Card
from common import must, status
from stage import accepting, finish, mesh, now, until

m = mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)])
card = Card(m, 3, 100)
m.split([3])
m.start(*m.nodes)
accepting(m)
must(m, 3, "send", "a routine note")
m.kill(3)
holders = [path.name for path in pathlib.Path(m.log(3)).glob("report*") if b"a routine note" in path.read_bytes()]
assert holders, "no file has the report"
for holder in holders:
    card.spoil_inode(holder)
m.split()
waits = []
for _ in range(2):
    m.start(3)
    assert until(lambda: status(m, 3)["links"], 30)
    began = now()
    until(lambda: m.cli("send", "--urgent", "SOS: taking water", "--node", m.api(3)).returncode == 0, 60)
    waits.append(round(now() - began))
    m.kill(3)
card.replace()
finish(max(waits) < 5, f"after two starts the SOS was refused for {waits} s")
