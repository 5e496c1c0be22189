"""After several promotions, a fast site keeps links that carry less than others would."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "sites/43008321.yaml").read_text())
