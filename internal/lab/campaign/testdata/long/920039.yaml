# A post that had failed to read its own tail took it for a branch, and then never took its updates again.
name: "campaign-4611686018428307943"
seed: 920039
duration: 1m54.195s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 28, bytes: [2000, 20000]}
events:
  - {at: 29.195s, do: heal}
links: [[1, 2, 80], [2, 7, 80], [5, 7, 80], [3, 5, 80], [3, 6, 80], [4, 6, 80], [0, 4, 80], [4, 7, 80], [1, 7, 80], [2, 3, 80], [2, 6, 80], [0, 5, 80], [5, 6, 80], [3, 4, 80], [0, 1, 80]]
---
stand_in: true
faults:
- {at: 7.0672s, until: 15.2044s, do: one_way, node: 7, peer: 5}
- {at: 15.6536s, do: cut_file, node: 0, free: 0.08669276395730041, places: [1.1374453609640376]}
- {at: 8.5653s, until: 19.9409s, do: failing_reads, node: 0, every: 1}
- {at: 5.0364s, until: 5.0568s, do: failing_opens, node: 0, every: 1}
