# A lag of 6 s was never drained under a load just below the cut.
name: "campaign-11816"
seed: 11816
duration: 1m37.4431s
nodes: 14
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1, 200]}
events:
  - {at: 4.5837s, do: crash, nodes: [5]}
  - {at: 10.9405s, do: link, a: 10, b: 12, pps: 40, loss: 0}
  - {at: 11.183s, do: link, a: 10, b: 12, pps: 40, loss: 0.1}
  - {at: 12.4421s, do: restart, nodes: [5], disk: kept}
  - {at: 12.4431s, do: heal}
links: [[0, 8, 400], [8, 10, 400], [0, 13, 400], [10, 12, 400], [5, 13, 400], [0, 7, 400], [9, 10, 400], [1, 8, 400], [3, 13, 400], [1, 2, 400], [11, 13, 400], [6, 9, 400], [4, 12, 400], [1, 5, 400]]
---
stand_in: false
faults:
- {at: 1.9224s, until: 2.1636s, do: one_way, node: 0, peer: 8}
