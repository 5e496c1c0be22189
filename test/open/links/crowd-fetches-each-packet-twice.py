"""Tablets on one channel are late with a long history, since each needs its own copy."""
import pathlib

from simulated import judge

trials = pathlib.Path(__file__).parent / "trials"
judge((trials / "2305843009274993994.yaml").read_text())
