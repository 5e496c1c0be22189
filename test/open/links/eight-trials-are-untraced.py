"""Eight of 4,314 fresh campaign seeds break a promise, and are not traced."""
import pathlib

from simulated import judge

SEEDS = [1152921504698847829, 4611686018519389644, 2305843009305695778]
judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in SEEDS))
