# A post rolled back to before its first term opened a term on the first two answers, from tablets that knew nothing.
name: "campaign-201325"
seed: 201325
duration: 24.2794s
nodes: 9
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
  - {at: 11.2383s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 111.8ms, do: snapshot, nodes: [0]}
  - {at: 876.9ms, do: crash, nodes: [0]}
  - {at: 1.1622s, do: restart, nodes: [0], disk: old}
  - {at: 16.6499s, do: heal}
positions: [[0, 0], [-557, 27], [-697, -93], [73, 574], [280, -372], [-330, -213], [234, -580], [-112, 357], [376, -194]]
---
stand_in: true
