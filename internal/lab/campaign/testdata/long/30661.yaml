# A reader in order got nothing while its tablet's other reader followed the latest.
name: "campaign-30661"
seed: 30661
duration: 1m53.8979s
nodes: 9
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [100, 100]}
events:
  - {at: 4.82785s, do: crash, nodes: [6]}
  - {at: 19.3114s, do: restart, nodes: [6], disk: kept}
  - {at: 28.8979s, do: heal}
links: [[0, 6, 80], [0, 3, 80], [3, 5, 80], [5, 8, 80], [1, 8, 80], [1, 2, 80], [2, 4, 80], [4, 7, 80]]
---
stand_in: true
faults:
- {at: 19.3114s, do: latest_reader, node: 6}
