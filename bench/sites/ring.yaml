# One loop of equal links.
name: ring
seed: 1
duration: 120s
nodes: 48
layout: {kind: ring}
radio: {loss: 0.01, jitter: 2ms}
load:
  - {at: 0s, pps: max}
