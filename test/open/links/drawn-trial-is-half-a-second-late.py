"""After mixed faults, a tablet's p99 delay is 5.6 s."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/576460752311134035.yaml").read_text())
