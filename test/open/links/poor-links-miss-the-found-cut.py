"""Flat out, a lossy corridor of 80 gets under 85% of what better links would carry."""
from simulated import judge

judge("{seed: 102, nodes: 80, duration: 85s, radio: {loss: 0.2, latency: 10ms, jitter: 5ms}, layout: {kind: corridor}, load: [{pps: max}]}")
