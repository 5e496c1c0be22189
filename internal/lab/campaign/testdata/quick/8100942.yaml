# The post lost its last accepted packets as their other holders left, and waited for a promotion.
name: "campaign-8100942"
seed: 8100942
duration: 19.2414s
nodes: 6
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
  - {at: 7.4328s, pps: 300, bytes: [1024, 1024]}
  - {at: 15.5951s, pps: 2, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 700ms, until: 19.2414s, bytes: 200, urgent: false, nodes: [1, 4, 3]}
  - {at: 0s, every: 10s, until: 19.2414s, bytes: 20000, urgent: false, nodes: [4, 3]}
events:
  - {at: 15.7487s, do: crash, nodes: [4]}
  - {at: 15.7497s, do: heal}
links: [[3, 5, 400], [3, 4, 180], [0, 4, 400], [0, 2, 40], [1, 2, 400]]
---
stand_in: false
urgent_every: 50
faults:
- {at: 12.363s, until: 12.5473s, do: read_only_disk, node: 3}
- {at: 2.66s, until: 2.9571s, do: noise, node: 0}
- {at: 10.1634s, do: revoke, node: 4}
- {at: 15.7487s, do: revoke, node: 4}
- {at: 10.5304s, do: cut_file, node: 0, places: [0.341832230222644]}
- {at: 11.9429s, until: 15.7487s, do: dead_disk, node: 0}
- {at: 10.2489s, do: cut_file, node: 4, free: 0.23943126096695577, places: [0.6406543855817028]}
