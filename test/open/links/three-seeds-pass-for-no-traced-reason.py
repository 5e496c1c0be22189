"""Three trials that missed `admission`, `rate` and `delay` on the seventh release."""
import pathlib

from simulated import judge

SEEDS = 2305843009221405090, 2305843009221405346, 2251799821395528
judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in SEEDS))
