"""A witness dies, and the only other tablet that could be one is still refilling an old disk."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/2251799813685961.yaml").read_text())
