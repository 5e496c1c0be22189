"""Each site in sites/ has a long loop of links that lose a fifth of their frames, and misses `rate` or `delay`."""
import pathlib

from simulated import judge

judge(*(site.read_text() for site in sorted((pathlib.Path(__file__).parent / "sites").glob("*.yaml"))))
