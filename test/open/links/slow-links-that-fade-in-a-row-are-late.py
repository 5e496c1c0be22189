"""Tablets behind two slow links whose losses come in runs are over 5 s late."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/2251799813685944.yaml").read_text())
