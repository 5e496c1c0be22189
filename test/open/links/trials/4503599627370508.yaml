name: "campaign-4503599627370508"
seed: 4503599627370508
duration: 2m9.8644s
nodes: 15
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
links: [[3, 10, 378], [1, 10, 40], [3, 7, 40], [3, 8, 400], [6, 8, 40], [0, 10, 400], [3, 5, 40], [4, 6, 330], [0, 9, 400], [6, 11, 400], [10, 12, 400], [2, 9, 40], [2, 5, 400], [2, 12, 213], [2, 11, 294], [8, 11, 400], [5, 8, 40], [7, 9, 400], [1, 6, 40], [1, 11, 76], [4, 5, 281], [9, 12, 40], [4, 12, 400], [4, 13, 400], [1, 13, 400], [0, 14, 400]]
---
stand_in: true
faults:
- {at: 37.9416s, until: 2m9.8644s, do: starved, node: 13, free: 0.29, by: 735.4ms}
- {at: 37.9416s, until: 2m9.8644s, do: starved, node: 14, free: 0.29, by: 735.4ms}
