"""A spare is promoted across a split, and is then left with one tablet, so it can accept nothing. The post goes on with its panel.
A new `publish --node POST,SPARE --urgent` must go to the post."""
from common import site
from stage import accepting, bulk, finish, until

m = site(8, 1, padded=True)
m.start(0, 1, 2, 3, 4)
accepting(m)
bulk(m, "first", 1)
assert until(lambda: len(m.status(0)["panel"] or ()) == 4, 20)
m.start(*m.nodes)
assert until(lambda: all(m.status(n)["delivered"] for n in m.nodes), 60)
m.split([1, 2, 7])
m.promote(1)
accepting(m, 1, 60)
m.kill(7)
assert until(lambda: not m.status(1)["accepting"], 20)
done = m.cli("publish", "--node", f"{m.api(0)},{m.api(1)}", "--urgent", "evacuate")
bulk(m, "direct", 1)
finish(done.returncode == 0, f"the command exited with {done.returncode}, while the post was accepting: {done.stderr[-200:]!r}")
