"""A crowd with no group frames has a way in of 40 packets/s and one of 400, and the site gets 46 of a cut of 113."""
import pathlib
import re

from simulated import judge

trial = (pathlib.Path(__file__).parent / "trials/two-ways-into-a-crowd.yaml").read_text()
judge(*(re.sub(r"(?m)^seed: .*", f"seed: {seed}", trial) for seed in range(1, 7)))
