# Every crew sends its position while links change, twenty send a photo, and some send an SOS before that and during it.
name: reports-800
seed: 1
duration: 160s
nodes: 800
layout: {kind: spread}
radio: {loss: 0.01, jitter: 2ms}
load:
  - {at: 0s, pps: 300}
reports:
  - {every: 10s, bytes: 100, subject: position}
  - {at: 25s, bytes: 200000, nodes: [20, 60, 100, 140, 180, 220, 260, 300, 340, 380, 420, 460, 500, 540, 580, 620, 660, 700, 740, 780]}
  - {at: 15s, every: 10s, until: 45s, urgent: true, nodes: [20, 111, 222, 333, 444, 555, 666, 799]}
events:
  - {at: 10s, do: churn, for: 60s, share: 0.05}
