"""A few seconds after one of the post's files is cut, a tablet with a tiny quota deletes the last copy of some of its packets."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in [43017434, 43015153]))
