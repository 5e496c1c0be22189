"""Two drawn trials miss rate or delay."""
import pathlib

from simulated import judge

SEEDS = [2305843009308696138, 4611686018523388797]
judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in SEEDS))
