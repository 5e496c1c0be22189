"""Flat out, the shipped levee of 800 is over 5 s late."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).resolve().parents[3] / "scenarios/levee-800.yaml").read_text())
