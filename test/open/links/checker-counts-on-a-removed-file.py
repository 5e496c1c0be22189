"""The checker says that `eventual` is broken, though no disk in reach has the updates."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/41001000.yaml").read_text())
