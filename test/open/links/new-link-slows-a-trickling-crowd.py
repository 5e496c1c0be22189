"""A crowd that trickles at nearly 100 packets/s changes a link on a still site, and misses its rate."""
import pathlib
import re

from simulated import judge

trial = (pathlib.Path(__file__).parent / "trials/2305843009305695778.yaml").read_text()
judge(*(re.sub(r"(?m)^seed: .*", f"seed: {seed}", trial) for seed in (12, 15, 16, 20, 21, 22, 23, 28, 32, 36, 43, 46)))
