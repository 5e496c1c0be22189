"""A kept trial, in which a tablet returns among starved ones, passes on its own seed and breaks `rate` on these."""
import pathlib
import re

from simulated import judge

trial = (pathlib.Path(__file__).resolve().parents[3] / "internal/lab/campaign/testdata/long/1157425104234217587.yaml").read_text()
judge(*(re.sub(r"(?m)^seed: .*", f"seed: {seed}", trial) for seed in (3, 5)))
