"""After several promotions, a site holds links with a cut of 983 where better ones give 1,173."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in [43008321]))
