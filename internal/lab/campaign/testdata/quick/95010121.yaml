# The post died as it took its role back, and another spare deposed its healthy stand-in.
name: "campaign-95010121"
seed: 95010121
duration: 1m13.4334s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 10, bytes: [1024, 1024]}
events:
  - {at: 3.8983s, do: pause, nodes: [0]}
  - {at: 6.8939s, do: partition, nodes: [2]}
  - {at: 11.3845s, do: heal}
  - {at: 14.6345s, do: partition, nodes: [3, 1, 4]}
  - {at: 15.4319s, do: pause, nodes: [3, 1]}
  - {at: 15.4319s, do: restart, nodes: [4], disk: empty}
  - {at: 15.4319s, do: heal}
  - {at: 20.7394s, do: pause, nodes: [3]}
  - {at: 23.4319s, do: resume, nodes: [3, 1]}
  - {at: 26.173s, do: resume, nodes: [3]}
  - {at: 31.2581s, do: resume, nodes: [0]}
  - {at: 41.4344s, do: power_loss, nodes: [0]}
spares: [2, 3, 4]
links: [[0, 3, 40], [1, 3, 400], [1, 2, 400], [2, 5, 40], [4, 5, 400], [0, 4, 400], [2, 4, 400], [3, 4, 323], [0, 5, 230]]
---
stand_in: true
faults:
- {at: 15.3845s, do: retry_old, node: 0}
- {at: 19.3845s, do: retry_old, node: 0}
- {at: 19.4319s, do: retry_old, node: 0}
- {at: 23.4319s, do: retry_old, node: 0}
