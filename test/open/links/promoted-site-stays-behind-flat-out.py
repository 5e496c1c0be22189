"""After a damaged post and a promotion, two of 14 nodes stay over 10 s behind, and the site misses its rate."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/8200129.yaml").read_text())
