# Updates of mixed sizes over slow links in series got 84% of their load, and came late.
name: "campaign-7541044"
seed: 7541044
duration: 1m51.3597s
nodes: 12
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [100, 100]}
  - {at: 4.7597s, pps: 1, bytes: [2000, 20000]}
  - {at: 8.6223s, pps: 21, bytes: [1, 3000]}
events:
  - {at: 15.8547s, do: partition, nodes: [3]}
  - {at: 15.9482s, do: heal}
  - {at: 26.3597s, do: heal}
links: [[1, 3, 400], [3, 5, 400], [2, 5, 400], [0, 2, 40], [0, 7, 400], [7, 8, 40], [1, 6, 400], [6, 11, 40], [7, 9, 400], [9, 10, 40], [4, 6, 40], [3, 4, 400]]
---
stand_in: true
