# The post loses power with nobody watching. A spare takes over, is killed in turn, and the post has its role back at last.
name: takeover-48
seed: 1
duration: 150s
nodes: 48
spares: [1, 2]
layout: {kind: spread}
radio: {loss: 0.01, jitter: 2ms}
load:
  - {at: 0s, pps: 300}
events:
  - {at: 20s, do: power_loss, nodes: [0]}
  - {at: 40s, do: crash, nodes: [1]}
  - {at: 55s, do: restart, nodes: [0, 1]}
