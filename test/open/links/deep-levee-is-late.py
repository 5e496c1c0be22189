"""Flat out, the far end of a levee of 300 hops is over 5 s late."""
from simulated import judge

judge("{seed: 1, nodes: 1200, duration: 82s, radio: {loss: 0.01, jitter: 2ms}, layout: {kind: levee}, load: [{pps: max}]}")
