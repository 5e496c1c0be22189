"""Through a bad hour, 6,000 tablets in a valley of 40 km are over 5 s stale at the 95th percentile.
It takes 13 GB and hours of processor time, so it runs only by name."""
import json
import math
import pathlib
import random
import subprocess
import sys
import tempfile


def at(x: float, across: float) -> tuple[int, int]:
    return round(x), round(600 * math.sin(x / 2500) + across)


r, length = random.Random(1), 40_000
relays = [at(x, side) for x in range(0, length, 200) for side in (-100, 0, 100)]
camps = [(r.uniform(0, length), r.lognormvariate(0, 1)) for _ in range(40)]
campers = [at(r.gauss(x, 80), r.gauss(0, 80)) for x, _ in sorted(r.choices(camps, [size for _, size in camps], k=3000))]
points = relays + campers + [at(r.uniform(0, length), r.uniform(-250, 250)) for _ in range(2400)]
first = len(relays) + r.randrange(1500)
shift = list(range(first, first + 1500))
dark = sorted(r.sample(sorted(set(range(len(relays), 6000)) - set(shift)), 600))
site = {"name": "valley-6000-1", "seed": 1, "duration": "240s", "nodes": 6000, "positions": points,
        "radio": {"loss": 0.02, "loss_burst": 3, "jitter": "2ms", "scan_loss": 0.05, "signal_noise": 0.1, "rate_by_range": [[300, 400], [900, 40]]},
        "load": [{"at": f"{t}s", "pps": pps} for t, pps in ((0, 450), (60, 600), (90, 850), (105, 600))],
        "events": [{"at": "20s", "do": "crash", "nodes": shift}, {"at": "60s", "do": "restart", "nodes": shift},
                   {"at": "70s", "do": "churn", "for": "60s", "share": 0.05},
                   {"at": "100s", "do": "power_loss", "nodes": dark}, {"at": "120s", "do": "restart", "nodes": dark},
                   {"at": "150s", "do": "power_loss", "nodes": [0]}, {"at": "152s", "do": "promote", "spare": 1}]}
with tempfile.TemporaryDirectory() as folder:
    pathlib.Path(folder, "site.json").write_text(json.dumps(site))
    subprocess.run([sys.argv[1], "sim", f"{folder}/site.json", "--stand-in", "--out", f"{folder}/run"], capture_output=True)
    stale = json.loads(pathlib.Path(folder, "run/result.json").read_text())["stale_p95_s"]
print("FAIL:" if stale > 5 else "PASS:", f"{stale:.1f} s stale")
sys.exit(stale > 5)
