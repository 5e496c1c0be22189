"""A post loses power under load and comes back with an old disk. 128 updates are then marked as recovered, though nothing has branched."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in [43015045]))
