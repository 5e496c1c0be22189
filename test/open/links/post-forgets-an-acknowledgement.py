"""A post that restarts forgets an acknowledgement, and the only disk that has it is dead."""
import pathlib

from simulated import judge

SEEDS = [95010250, 95011699, 96011192]
judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in SEEDS))
