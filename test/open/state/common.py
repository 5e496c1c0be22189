"""What the cases about the state share."""
import os, random, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import *

CORE = [(0, 1), (0, 2), (1, 2)]


def burst(m: Mesh, subjects: int, updates: int) -> None:
    """Publishes each subject once, and then a few of them far more often than the rest."""
    r = random.Random(1)
    line = '{"type":"Feature","id":"f%d","geometry":{"type":"Point","coordinates":[%.5f,%.5f]},"properties":{"level":%.2f}}\n'
    text = "".join(line % (u if u < subjects else subjects * r.random() ** 4, 7 + r.random(), 50 + r.random(), 5 * r.random()) for u in range(updates))
    sp.run([BIN, "publish", "--node", m.api(0), "--subject-from", "id", "--patience", "0"], input=text, text=True, stdout=sp.DEVNULL, check=True)
