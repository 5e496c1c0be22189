"""A reader is told of a branch in a run with no promotion or theft."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/48173336.yaml").read_text())
