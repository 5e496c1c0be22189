# Two slow links in series got 84% of their cut in one window.
name: "campaign-7530410"
seed: 7530410
duration: 1m40.0166s
nodes: 8
radio: {max_links: 4, latency: 20ms, jitter: 0s, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 1.4785s, do: link, a: 0, b: 1, pps: 40, loss: 0}
  - {at: 1.7978s, do: link, a: 0, b: 1, pps: 400, loss: 0.05}
  - {at: 1.8173s, do: pause, nodes: [6]}
  - {at: 5.9308s, do: resume, nodes: [6]}
  - {at: 8.0096s, do: power_loss, nodes: [0, 4]}
  - {at: 11.447s, do: link, a: 2, b: 5, pps: 400, loss: 0.7}
  - {at: 11.672s, do: link, a: 2, b: 5, pps: 355, loss: 0.05}
  - {at: 15.0156s, do: restart, nodes: [0, 4], disk: kept}
  - {at: 15.0166s, do: heal}
links: [[6, 7, 40], [4, 7, 40], [0, 4, 40], [0, 1, 40], [1, 3, 400], [3, 5, 334], [2, 5, 40]]
---
stand_in: false
faults:
- {at: 10.9694s, until: 10.9813s, do: full_disk, node: 0}
- {at: 1.2328s, until: 12.8893s, do: one_way, node: 3, peer: 1}
- {at: 7.91s, until: 8.3672s, do: failing_writes, node: 5, every: 10}
