"""An order stands, and the post is restarted. A program asks it for its latest orders without a pause.

Each answer should have the order, or be an error. `control` asks only once the post has been accepting for 5 s."""
import json
import time

from scenes import begin, post
from common import site, stop
from stage import CONTROL, ERRORS, accepting, finish, now

m = begin(site(3))
post(m, 0, "evacuate", urgent="true")
stop(m, 0)
m.start(0)
if CONTROL:
    accepting(m)
    time.sleep(5)
lengths, end = [], now() + 15
while now() < end:
    try:
        if (answer := m.ask(0, "/v1/orders")).status == 200:
            lengths.append(len(json.load(answer)))
    except ERRORS:
        pass
    time.sleep(0.01)
assert lengths
finish(all(lengths), f"{lengths.count(0)} of {len(lengths)} answers were empty lists")
