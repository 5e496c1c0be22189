# The capacity faded while the post had no links.
name: "campaign-702034"
seed: 702034
duration: 1m51.6998s
nodes: 3
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 7.3895s, do: churn, for: 10.1001s, share: 0.05}
  - {at: 13.5706s, do: partition, nodes: [0]}
  - {at: 21.8834s, do: heal}
  - {at: 25.0634s, do: pause, nodes: [0]}
  - {at: 26.6988s, do: resume, nodes: [0]}
  - {at: 26.6998s, do: heal}
links: [[0, 2, 400], [1, 2, 40], [0, 1, 40]]
---
stand_in: true
faults:
- {at: 21.117s, until: 21.2013s, do: noise, node: 0}
- {at: 14.8088s, until: 19.0252s, do: full_disk, node: 0}
