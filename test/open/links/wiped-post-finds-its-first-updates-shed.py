"""After the post's disk is emptied, small tablets have none of the first updates."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/100005072.yaml").read_text())
