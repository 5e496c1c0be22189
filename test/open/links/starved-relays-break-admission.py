"""On a drawn site with sick tablets, the post accepts less than the cut for several seconds."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/4503599627370508.yaml").read_text())
