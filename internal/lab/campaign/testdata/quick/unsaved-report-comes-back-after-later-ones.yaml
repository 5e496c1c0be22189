# A report whose save was in doubt lost its turn, and an old disk brought it back after later ones.
name: "campaign-4611686018504898027"
seed: 77510123
duration: 13.6643s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 41, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 3s, until: 13.6643s, bytes: 2500, urgent: true, subject: "position", nodes: [0, 4]}
  - {at: 0s, every: 10s, until: 13.6643s, bytes: 20000, urgent: false, nodes: [3]}
  - {at: 0s, every: 700ms, until: 13.6643s, bytes: 200, urgent: false, nodes: [1, 0]}
  - {at: 0s, every: 2s, until: 13.6643s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 1.7156s, do: link, a: 0, b: 3, pps: 40, loss: 0.7}
  - {at: 1.9075s, do: link, a: 0, b: 3, pps: 72, loss: 0.1}
  - {at: 2.0672s, do: snapshot, nodes: [0]}
  - {at: 5.4124s, do: crash, nodes: [0]}
  - {at: 5.8513s, do: restart, nodes: [0], disk: old}
  - {at: 6.0889s, do: corrupt, nodes: [0]}
  - {at: 6.7039s, do: pause, nodes: [0]}
  - {at: 9.5012s, do: resume, nodes: [0]}
  - {at: 9.5012s, do: restart, nodes: [0], disk: kept}
  - {at: 9.5022s, do: heal}
links: [[1, 2, 200], [2, 4, 200], [1, 3, 200], [0, 3, 200]]
---
stand_in: true
urgent_every: 50
retry_reports: 3
faults:
- {at: 1.0164s, until: 3.8399s, do: failing_syncs, node: 0, every: 2}
- {at: 3s, until: 6.9008s, do: one_way, node: 2, peer: 1}
- {at: 2.3973s, until: 2.7848s, do: one_way, node: 2, peer: 1}
