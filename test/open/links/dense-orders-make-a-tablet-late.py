"""A third of the updates are orders, and a tablet behind slow links is still far behind a minute after the last fault."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/930043-seed-{seed}.yaml").read_text() for seed in [807, 809]))
