name: "campaign-2305843009221405090"
seed: 2305843009221405090
duration: 1m40.717s
nodes: 11
radio: {max_links: 5, latency: 0s, jitter: 20ms, loss: 0, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 4, bytes: [1000, 1050]}
  - {at: 5.605s, pps: 1207, bytes: [1000, 1050]}
  - {at: 9.518s, pps: 4, bytes: [1000, 1050]}
  - {at: 21.547s, pps: 680, bytes: [1000, 1050]}
  - {at: 25.38s, pps: 4, bytes: [1000, 1050]}
  - {at: 43.605s, pps: 739, bytes: [1000, 1050]}
  - {at: 49.222s, pps: 4, bytes: [1000, 1050]}
  - {at: 1m8.528s, pps: 994, bytes: [1000, 1050]}
  - {at: 1m14.381s, pps: 4, bytes: [1000, 1050]}
events:
  - {at: 13.88s, do: power_loss, nodes: [0]}
  - {at: 15.565s, do: restart, nodes: [0], disk: kept}
  - {at: 15.717s, do: heal}
cells:
  - {nodes: [0, 5, 6, 7, 8, 9, 10], pps: 400, queue: 100,
     group: {pps: 400, loss: 0.05, hold: 100ms, deaf: []}}
links: [[1, 4, 400], [1, 2, 400], [2, 3, 400], [0, 3, 400]]
---
stand_in: true
urgent_every: 3
segment_packets: 2048
quotas: {0: 2, 1: 2, 2: 6, 4: 2, 6: 2, 7: 3, 8: 2, 10: 6}
faults:
- {at: 7.0947s, until: 7.2043s, do: one_way, node: 2, peer: 1}
- {at: 14.3623s, do: rot, node: 5, places: [0.7053084801413022, 0.22789834462098735, 0.6993702990379348]}
- {at: 10.1644s, do: latest_reader, node: 8}
- {at: 12.2212s, until: 15.716s, do: frozen_reader, node: 5}
- {at: 4.4418s, until: 4.5993s, do: failing_opens, node: 3, every: 1}
- {at: 2.771s, until: 3.2683s, do: dead_disk, node: 5}
- {at: 12.4417s, until: 12.9003s, do: failing_reads, node: 10, every: 1}
