"""After a burst, a crowd's tablet breaks admission or delay."""
import pathlib

from simulated import judge

TRIALS = ["2305843009304696330", "2305843009305695146-seed-2"]
judge(*((pathlib.Path(__file__).parent / f"trials/{trial}.yaml").read_text() for trial in TRIALS))
