"""With subjects, small disks and a damaged post, a site gets 81% of its cut."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/4611686018527392676.yaml").read_text())
