# The post died, and left neighbours with equal ranks of different parts of a block.
name: "campaign-2005520"
seed: 2005520
duration: 19.5124s
nodes: 15
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
  - {at: 11.7404s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 12.0599s, do: churn, for: 6.1921s, share: 0.5}
  - {at: 18.253s, do: heal}
  - {at: 18.253s, do: crash, nodes: [0]}
positions: [[0, 0], [207, -1010], [8, -11], [366, -1000], [399, -412], [-479, -1611], [-667, -1849], [-747, -1507], [273, -1255], [-7, -1262], [665, -960], [-127, -432], [413, -584], [747, -1774], [1176, -2004]]
---
stand_in: true
faults:
- {at: 10.2593s, until: 18.252s, do: frozen_reader, node: 9}
