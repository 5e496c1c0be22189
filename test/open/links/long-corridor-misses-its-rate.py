"""Flat out, the worst of 600 tablets on a corridor of 24 km gets 82% of what good links would carry."""
from simulated import judge

judge("{seed: 501, nodes: 600, duration: 100s, radio: {loss: 0.01, jitter: 2ms, rate_by_range: [[120, 400], [600, 40]]},"
      " layout: {kind: corridor, width: 24000, height: 300}, load: [{at: 0s, pps: max}]}")
