"""A report whose save had failed comes back from an old disk, and is published after later ones."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/4611686018504898027.yaml").read_text())
