#!/usr/bin/env python3
"""Promises C12, B3 (promises.md: a post whose files were restored from a backup waits for every tablet, or for `promote`).

The post's folder is backed up at update 100, under da554ec, and the site is upgraded. With tablets 3 and 4 out of reach, the post accepts 100
more. Its folder is replaced by the backup. Now only tablets 3 and 4 are in reach.
Expected: it does not give out a used number unless it is promoted.
What happens: it resumes by itself, and gives the number 101 again. The manual's list of what a post cannot notice lacks this.
`control` has the new release write the folder that is backed up.
"""
from common import *

m = site(5, [])
m.binary = BIN if CONTROL else beside("da554ec")
m.start(*m.nodes), accepting(m), bulk(m, "old", 100), level(m, 0, *m.nodes), time.sleep(3), stop(m, *m.nodes)
shutil.copytree(m.dir(0), f"{HOME}/backup")
m.binary = BIN
m.split([3, 4]), m.start(*m.nodes), accepting(m, 0, 60), bulk(m, "newer", 100), stop(m, 0), m.split([1, 2])
shutil.rmtree(m.dir(0)), shutil.copytree(f"{HOME}/backup", m.dir(0))
m.start(0)
if not until(lambda: m.status(0)["accepting"], 45):
    finish(True, f"the post is {m.status(0)['state']}")
seq = post(m, 0, "new")["seq"]
finish(seq > 200, f"with no promotion, a new update was accepted as number {seq}; 200 had been accepted")
