"""The kept trial many-equal-cuts misses its rate on these other seeds."""
import pathlib
import re

from simulated import judge

kept: pathlib.Path = pathlib.Path(__file__).resolve().parents[3] / "internal/lab/campaign/testdata/long/many-equal-cuts.yaml"
judge(*(re.sub(r"seed: \d+", f"seed: {seed}", kept.read_text()) for seed in (5, 8)))
