"""Among tablets that are short of processor time, one lacks 8.8 s of the cut."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/4503599627370508.yaml").read_text())
