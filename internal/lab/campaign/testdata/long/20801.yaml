# The governor ignored a tablet whose card was read-only.
name: "campaign-20801"
seed: 20801
duration: 1m44.8391s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1000, 1050]}
events:
  - {at: 9.5416s, do: pause, nodes: [0, 1, 2, 3, 4]}
  - {at: 9.5468s, do: resume, nodes: [0, 1, 2, 3, 4]}
  - {at: 12.1038s, do: link, a: 1, b: 3, pps: 40, loss: 0.7}
  - {at: 12.5679s, do: link, a: 1, b: 3, pps: 40, loss: 0.01}
  - {at: 19.8391s, do: heal}
links: [[0, 3, 400], [3, 4, 40], [1, 3, 400], [0, 2, 400], [2, 4, 45]]
---
stand_in: true
faults:
- {at: 13.0776s, until: 18.2918s, do: noise, node: 0}
- {at: 18.014s, do: read_only_disk, node: 1}
- {at: 12.0159s, until: 18.3214s, do: frozen_reader, node: 1}
