name: "campaign-2305843009308694082"
seed: 2305843009308694082
duration: 1m47.0486s
nodes: 13
radio: {max_links: 5, latency: 2ms, jitter: 20ms, loss: 0.1, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 5, bytes: [1024, 1024]}
  - {at: 4.147s, pps: 1036, bytes: [1024, 1024]}
  - {at: 6.24s, pps: 5, bytes: [1024, 1024]}
  - {at: 20.779s, pps: 1518, bytes: [1024, 1024]}
  - {at: 24.127s, pps: 5, bytes: [1024, 1024]}
  - {at: 31.278s, pps: 881, bytes: [1024, 1024]}
  - {at: 35.541s, pps: 5, bytes: [1024, 1024]}
  - {at: 42.77s, pps: 1725, bytes: [1024, 1024]}
  - {at: 44.12s, pps: 5, bytes: [1024, 1024]}
  - {at: 48.627s, pps: 887, bytes: [1024, 1024]}
  - {at: 49.676s, pps: 5, bytes: [1024, 1024]}
  - {at: 1m4.198s, pps: 1265, bytes: [1024, 1024]}
  - {at: 1m8.939s, pps: 5, bytes: [1024, 1024]}
  - {at: 1m38.112s, pps: 1623, bytes: [1024, 1024]}
  - {at: 1m42.368s, pps: 5, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [2, 7, 10]}
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [9]}
events:
  - {at: 2.7455s, do: crash, nodes: [1]}
  - {at: 2.8129s, do: restart, nodes: [1], disk: kept}
  - {at: 2.8185s, do: snapshot, nodes: [2]}
  - {at: 11.8897s, do: power_loss, nodes: [2]}
  - {at: 15.0288s, do: link, a: 0, b: 3, pps: 40, loss: 0.7}
  - {at: 17.0217s, do: churn, for: 410.6ms, share: 0.5}
  - {at: 18.6379s, do: restart, nodes: [2], disk: old}
  - {at: 22.0476s, do: link, a: 0, b: 3, pps: 300, loss: 0.1}
  - {at: 22.0486s, do: heal}
cells:
  - {nodes: [2, 4, 5, 6, 7, 8, 9, 10, 11, 12], pps: 400, queue: 100,
     group: {pps: 20, loss: 0, hold: 0s, deaf: []}}
links: [[0, 1, 200], [1, 2, 200], [0, 3, 200], [2, 3, 200], [1, 3, 200], [0, 2, 200]]
---
stand_in: true
faults:
- {at: 13.2461s, until: 13.3132s, do: poser, node: 0}
