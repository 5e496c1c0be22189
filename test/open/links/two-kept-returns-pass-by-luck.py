"""Two kept trials in which a tablet catches up pass on their own seeds, and break a promise on these."""
import pathlib
import re

from simulated import judge

kept = pathlib.Path(__file__).resolve().parents[3] / "internal/lab/campaign/testdata"
seeds = {"quick/history-beside-a-trickle.yaml": (2, 3, 4, 6, 9, 11, 17), "a-second-of-history.yaml": (13, 15, 26, 27)}
judge(*(re.sub(r"(?m)^seed: .*", f"seed: {seed}", (kept / name).read_text()) for name in seeds for seed in seeds[name]))
