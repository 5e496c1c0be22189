# reports-800 on a site of over 100 hops. The last node that sends an SOS is the farthest.
name: reports-6000
seed: 1
duration: 45s
nodes: 6000
layout: {kind: spread}
radio: {loss: 0.01, jitter: 2ms}
load:
  - {at: 0s, pps: 300}
reports:
  - {every: 20s, bytes: 100, subject: position}
  - {at: 25s, bytes: 200000, nodes: [150, 450, 750, 1050, 1350, 1650, 1950, 2250, 2550, 2850, 3150, 3450, 3750, 4050, 4350, 4650, 4950, 5250, 5550, 5850]}
  - {at: 15s, every: 10s, until: 45s, urgent: true, nodes: [150, 1111, 2222, 3333, 4444, 5555, 5999, 499]}
events:
  - {at: 10s, do: churn, for: 35s, share: 0.05}
