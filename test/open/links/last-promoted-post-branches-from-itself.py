"""After rival promotions, two terms of one post give the same numbers to different updates."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in [43011987, 43015170]))
