# Two lanes round a lake.
name: lake
seed: 1
duration: 120s
nodes: 48
layout: {kind: lake}
radio: {loss: 0.01, jitter: 2ms}
load:
  - {at: 0s, pps: max}
