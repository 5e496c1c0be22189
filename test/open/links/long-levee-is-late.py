"""Flat out, the example levee of 800 tablets has a p99 delay of 5.4 s."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).resolve().parents[3] / "scenarios/levee-800.yaml").read_text())
