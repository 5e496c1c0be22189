"""The checker says that `eventual` is broken, though no disk in reach has the updates."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in (41001000, 43003473)))
