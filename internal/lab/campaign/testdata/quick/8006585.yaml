# A post with a damaged packet published its own unaccepted tail as recovered.
name: "campaign-8006585"
seed: 8006585
duration: 21.8912s
nodes: 14
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
  - {at: 4.33s, pps: 562, bytes: [1024, 1024]}
  - {at: 6.229s, pps: 2, bytes: [1024, 1024]}
events:
  - {at: 3.0464s, do: partition, nodes: [0, 9]}
  - {at: 3.278s, do: heal}
  - {at: 3.306s, do: link, a: 6, b: 11, pps: 207, loss: 0}
  - {at: 3.6694s, do: link, a: 6, b: 11, pps: 40, loss: 0.1}
  - {at: 5.1946s, do: corrupt, nodes: [0]}
  - {at: 15.0895s, do: heal}
links: [[7, 10, 200], [10, 12, 200], [3, 10, 200], [7, 13, 200], [5, 13, 200], [1, 3, 200], [0, 10, 200], [7, 8, 200], [0, 4, 200], [4, 6, 200], [2, 7, 200], [5, 9, 200], [6, 11, 200]]
---
stand_in: true
urgent_every: 3
faults:
- {at: 11.3709s, until: 14.6693s, do: crowded_disk, node: 0, free: 0.2}
