name: "campaign-4611686018519389644"
seed: 92001740
duration: 1m45.6411s
nodes: 3
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 800, feed: "generated", subjects: 600, removals: 0.5, expires: 8s}
  - {at: 19.593s, pps: 300, bytes: [1000, 1050], subjects: 600, removals: 0.5, expires: 8s}
events:
  - {at: 10.98835s, do: restart, nodes: [1], disk: empty}
  - {at: 20.6411s, do: heal}
links: [[0, 1, 80], [0, 2, 80], [1, 2, 80]]
---
stand_in: false
segment_packets: 256
quotas: {0: 2, 1: 2, 2: 2}
faults:
- {at: 292.9ms, until: 10.1595s, do: read_only_disk, node: 2}
- {at: 10.98835s, until: 20.6401s, do: failing_reads, node: 0, every: 1}
