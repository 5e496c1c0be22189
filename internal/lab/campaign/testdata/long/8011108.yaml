# The same as 8006585, after a restart.
name: "campaign-8011108"
seed: 8011108
duration: 21.6597s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1000, 1050]}
events:
  - {at: 6.0538s, do: pause, nodes: [4]}
  - {at: 7.0199s, do: churn, for: 8.9348s, share: 0.2}
  - {at: 11.0285s, do: link, a: 0, b: 3, pps: 40, loss: 0.3}
  - {at: 11.464s, do: link, a: 0, b: 3, pps: 40, loss: 0.01}
  - {at: 12.2991s, do: corrupt, nodes: [0]}
  - {at: 12.5965s, do: link, a: 1, b: 3, pps: 40, loss: 0.3}
  - {at: 14.3531s, do: restart, nodes: [0], disk: kept}
  - {at: 14.4773s, do: resume, nodes: [4]}
  - {at: 15.9547s, do: link, a: 1, b: 3, pps: 169, loss: 0.01}
  - {at: 15.9557s, do: heal}
links: [[1, 3, 400], [1, 5, 400], [3, 4, 400], [2, 4, 400], [0, 3, 400], [0, 2, 400]]
---
stand_in: true
urgent_every: 3
