"""After a split, a promotion and a dead disk, the new post says that it accepts, and answers one publisher `unknown` for 90 s."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in [43009542]))
