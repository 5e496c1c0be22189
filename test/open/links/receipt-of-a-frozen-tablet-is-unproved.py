"""A drawn trial lists two tablets as having received an order, and the simulator has no record that they had it."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/540175.yaml").read_text())
