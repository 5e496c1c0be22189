name: "campaign-777067"
seed: 777067
duration: 1m37.8742s
nodes: 11
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024], subjects: 600, removals: 0.1, expires: 0s}
files:
  - {at: 12.5533s, name: "plan", bytes: 70000}
  - {at: 9.2145s, name: "plan", bytes: 32768}
  - {at: 7.1254s, name: "plan", bytes: 300000}
events:
  - {at: 8.7983s, do: link, a: 8, b: 9, pps: 0, loss: 0}
  - {at: 11.5655s, do: power_loss, nodes: [4]}
  - {at: 12.8732s, do: link, a: 8, b: 9, pps: 40, loss: 0.01}
  - {at: 12.8732s, do: restart, nodes: [4], disk: kept}
  - {at: 12.8742s, do: heal}
  - {at: 12.8742s, do: crash, nodes: [3]}
links: [[7, 8, 400], [3, 7, 400], [3, 4, 400], [3, 5, 400], [8, 9, 400], [9, 10, 400], [3, 6, 400], [1, 8, 400], [2, 6, 400], [0, 7, 400]]
---
stand_in: false
urgent_every: 3
faults:
- {at: 6.7138s, until: 6.886s, do: crowded_disk, node: 0, free: 0.08}
- {at: 4.1181s, until: 6.9817s, do: one_way, node: 8, peer: 9}
