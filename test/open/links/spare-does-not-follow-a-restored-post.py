"""A post is restored from an old copy, works again, and loses power. Its spare does not take over."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/8200251.yaml").read_text())
