# The checker took a recovered update of one byte for another with the same byte.
name: "campaign-7751766"
seed: 7751766
duration: 1m49.5115s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1, 200]}
  - {at: 6.2953s, pps: max, bytes: [2000, 20000]}
  - {at: 8.5219s, pps: 28, bytes: [2000, 20000]}
events:
  - {at: 2.565s, do: partition, nodes: [3, 7, 1, 4]}
  - {at: 4.475075s, do: promote, spare: 3}
  - {at: 10.2053s, do: heal}
  - {at: 10.6386s, do: partition, nodes: [0, 3, 4, 7]}
  - {at: 10.7552s, do: power_loss, nodes: [0]}
  - {at: 10.7552s, do: power_loss, nodes: [1]}
  - {at: 10.7552s, do: power_loss, nodes: [2]}
  - {at: 10.7552s, do: power_loss, nodes: [3]}
  - {at: 10.7552s, do: power_loss, nodes: [4]}
  - {at: 10.7552s, do: power_loss, nodes: [5]}
  - {at: 10.7552s, do: power_loss, nodes: [6]}
  - {at: 10.7552s, do: power_loss, nodes: [7]}
  - {at: 10.8743s, do: restart, nodes: [1], disk: kept}
  - {at: 10.8921s, do: restart, nodes: [0], disk: kept}
  - {at: 10.9103s, do: restart, nodes: [4], disk: kept}
  - {at: 10.9382s, do: restart, nodes: [5], disk: kept}
  - {at: 10.9976s, do: restart, nodes: [2], disk: kept}
  - {at: 10.9976s, do: restart, nodes: [3], disk: kept}
  - {at: 10.9976s, do: restart, nodes: [6], disk: kept}
  - {at: 10.9976s, do: restart, nodes: [7], disk: kept}
  - {at: 11.838175s, do: promote, spare: 0}
  - {at: 14.2868s, do: partition, nodes: [1, 7, 2, 6]}
  - {at: 15.342725s, do: promote, spare: 1}
  - {at: 18.5115s, do: heal}
  - {at: 24.5115s, do: promote}
positions: [[0, 0], [-393, 301], [558, 626], [606, 652], [1427, -120], [1, 789], [-1027, 491], [-918, 749]]
---
stand_in: true
faults:
- {at: 13.9454s, until: 18.5105s, do: noise, node: 0}
