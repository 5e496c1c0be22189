"""The post accepts "open" in a split. The promoted spare accepts "closed", and the first command is then run again there.

The road should stay closed. `control` publishes "open" before the split."""
from scenes import begin, held
from common import level, must, promote, publish, site
from stage import CONTROL, finish

OPEN = ("publish", "--key", "roads-0900", "--subject", "roads/b267", "open")
m = begin(site(6, 3))
if CONTROL:
    must(m, 0, *OPEN)
    level(m, 0, *m.nodes)
m.split([0, 1, 2])
must(m, 0, *OPEN)
promote(m, 3)
publish(m, 3, "closed", "roads/b267")
must(m, 3, *OPEN)
level(m, 3, 4)
text, marks = held(m, 4, "roads/b267")
finish(text == "closed", f"the state has {text!r}, with the marks {marks}")
