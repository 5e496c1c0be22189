"""While the post is off, a bit flips in the file system's record of an index file. The post must make its index again, and accept."""
import pathlib
import time

from cards import Card, start_copied_site
from common import level, site, stop
from stage import accepting, bulk, finish, lines

m = site(3, padded=True)
card = Card(m, 0, 100)
start_copied_site(m)
bulk(m, "a", 1000)
level(m, 0, 1, 2)
time.sleep(6)
stop(m, 0)
card.spoil_inode(max(pathlib.Path(m.log(0)).glob("index-*")).name)
m.start(0)
accepting(m)
accepted = len(m.cli("publish", "--node", m.api(0), "--patience", "45s", input=lines("b", 0, 10)).stdout.split())
finish(accepted == 10, f"{accepted} of 10 updates were accepted in 45 s")
