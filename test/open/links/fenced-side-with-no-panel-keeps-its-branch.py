"""A fenced post with no panel in reach keeps its branch to itself."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/4611686018527393390.yaml").read_text())
