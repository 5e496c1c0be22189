"""After several promotions, the tablets behind a link of 40 packets/s are still far behind after their minute."""
import pathlib
import re

from simulated import judge

trial = (pathlib.Path(__file__).resolve().parents[3] / "internal/lab/campaign/testdata/long/7742949.yaml").read_text()
judge(*(re.sub(r"(?m)^seed: .*", f"seed: {seed}", trial) for seed in range(1, 21)))
