"""A post returns on an old disk, is promoted while its reads fail, and publishes a report twice."""
import pathlib

from simulated import judge

SEEDS = [4611686018523398382]
judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in SEEDS))
