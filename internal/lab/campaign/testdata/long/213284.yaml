# A promoted spare had to fetch over 45 s of its max-flow before it could accept.
name: "campaign-213284"
seed: 213284
duration: 1m47.6172s
nodes: 4
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
  - {at: 12.0568s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 641ms, do: snapshot, nodes: [1]}
  - {at: 10.401s, do: crash, nodes: [1]}
  - {at: 15.9975s, do: link, a: 0, b: 1, pps: 40, loss: 0.7}
  - {at: 16.2701s, do: crash, nodes: [0]}
  - {at: 16.4977s, do: restart, nodes: [1], disk: old}
  - {at: 17.94655s, do: promote, spare: 1}
  - {at: 19.5703s, do: power_loss, nodes: [0, 1]}
  - {at: 19.623s, do: restart, nodes: [0], disk: kept}
  - {at: 21.5933s, do: link, a: 0, b: 1, pps: 40, loss: 0.1}
  - {at: 22.6162s, do: restart, nodes: [0, 1], disk: kept}
  - {at: 22.6172s, do: heal}
  - {at: 22.6172s, do: power_loss, nodes: [2]}
links: [[0, 3, 400], [2, 3, 400], [0, 1, 400], [1, 2, 400]]
---
stand_in: true
faults:
- {at: 5.148s, until: 7.5755s, do: frozen_reader, node: 1}
- {at: 2.0264s, until: 5.4199s, do: full_disk, node: 3}
