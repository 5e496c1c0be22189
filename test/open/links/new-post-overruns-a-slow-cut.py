"""A promoted spare accepts far more than a link of 40 packets/s can pass on, and the tablets behind it miss `rate`."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/7742949-seed-{seed}.yaml").read_text() for seed in [2, 3]))
