# Every crew sends its position while links change, twenty send a photo, and some send an SOS before that and during it.
name: reports-48
seed: 1
duration: 160s
nodes: 48
layout: {kind: spread}
radio: {loss: 0.01, jitter: 2ms}
load:
  - {at: 0s, pps: 300}
reports:
  - {every: 10s, bytes: 100, subject: position}
  - {at: 25s, bytes: 200000, nodes: [2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, 38, 40]}
  - {at: 15s, every: 10s, until: 45s, urgent: true, nodes: [11, 20, 33, 47]}
events:
  - {at: 10s, do: churn, for: 60s, share: 0.05}
