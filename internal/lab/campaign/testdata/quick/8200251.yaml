name: "campaign-8200251"
seed: 8200251
duration: 2m3.8838s
nodes: 5
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 10, bytes: [1024, 1024]}
events:
  - {at: 5.8907s, do: link, a: 0, b: 4, pps: 0}
  - {at: 5.8907s, do: link, a: 0, b: 4, pps: 400}
  - {at: 6.6679s, do: link, a: 0, b: 4, pps: 400}
  - {at: 9.4996s, do: snapshot, nodes: [0]}
  - {at: 9.795s, do: partition, nodes: [0, 4, 1]}
  - {at: 10.415s, do: pause, nodes: [0, 4]}
  - {at: 10.415s, do: heal}
  - {at: 11.7496s, do: power_loss, nodes: [0]}
  - {at: 12.4996s, do: restart, nodes: [0], disk: old}
  - {at: 17.3244s, do: partition, nodes: [0, 2, 1]}
  - {at: 18.415s, do: resume, nodes: [0, 4]}
  - {at: 19.6713s, do: pause, nodes: [0, 2]}
  - {at: 19.6713s, do: heal}
  - {at: 27.6713s, do: resume, nodes: [0, 2]}
  - {at: 38.8848s, do: power_loss, nodes: [0]}
spares: [4]
links: [[3, 4, 400], [2, 4, 40], [0, 2, 400], [1, 3, 400], [2, 3, 400], [1, 4, 400], [1, 2, 40], [0, 1, 40], [0, 4, 285]]
---
stand_in: true
faults:
- {at: 14.415s, do: retry_old, node: 0}
- {at: 18.415s, do: retry_old, node: 0}
- {at: 23.6713s, do: retry_old, node: 0}
- {at: 27.6713s, do: retry_old, node: 0}
