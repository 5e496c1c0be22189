"""T35. A spare is promoted across a split, and is then left with one tablet, so it can accept nothing. The post goes on with its panel.
Expected: a new `publish --node POST,SPARE --urgent` goes to the post. Happens: it tries only the spare, and gives up after a minute.
`control` switches off the spare instead of its tablet."""
import itertools, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import CONTROL, accepting, bulk, finish, mesh, until

m = mesh(8, itertools.combinations(range(8), 2), spares=[1], flags=dict.fromkeys(range(8), ["--max-links", "12"]))
m.start(0, 1, 2, 3, 4), accepting(m), bulk(m, "first", 1)
assert until(lambda: len(m.status(0)["panel"] or ()) == 4, 20)
m.start(*m.nodes)
assert until(lambda: all(m.status(n)["delivered"] for n in m.nodes), 60)
m.split([1, 2, 7]), m.promote(1), accepting(m, 1, 60)
m.kill(1 if CONTROL else 7)
assert until(lambda: not m.status(1)["accepting"], 20)
done = m.cli("publish", "--node", f"{m.api(0)},{m.api(1)}", "--urgent", "evacuate")
bulk(m, "direct", 1)
finish(done.returncode == 0, f"the command exited with {done.returncode}, while the post was accepting: {done.stderr[-200:]!r}")
