"""A split heals, and a tablet behind two slow links is 25 s behind. The post keeps updates waiting, though the load fits."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/9910191.yaml").read_text())
