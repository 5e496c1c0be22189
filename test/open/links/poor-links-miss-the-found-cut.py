"""Flat out, 300 tablets in crews get under 85% of what better links would carry."""
from simulated import judge

judge("{seed: 101, nodes: 300, duration: 85s, radio: {loss: 0.01, jitter: 2ms, rate_by_range: [[120, 400], [600, 40]]},"
      " layout: {kind: crews}, load: [{pps: max}]}")
