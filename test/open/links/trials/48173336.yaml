name: "campaign-48173336"
seed: 48173336
duration: 1m55.3431s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024], subjects: 600, removals: 0.5, expires: 1s}
events:
  - {at: 5.8266s, do: corrupt, nodes: [4]}
  - {at: 5.8266s, do: crash, nodes: [4]}
  - {at: 6.7746s, do: link, a: 0, b: 2, pps: 0}
  - {at: 6.7746s, do: link, a: 0, b: 3, pps: 0}
  - {at: 6.7746s, do: link, a: 0, b: 4, pps: 400}
  - {at: 8.8266s, do: restart, nodes: [4], disk: kept}
  - {at: 10.019s, do: partition, nodes: [0, 3, 1]}
  - {at: 10.6558s, do: pause, nodes: [0, 3]}
  - {at: 10.6558s, do: heal}
  - {at: 13.645s, do: snapshot, nodes: [1]}
  - {at: 14.062s, do: pause, nodes: [1, 2, 4]}
  - {at: 14.31835s, do: crash, nodes: [1]}
  - {at: 14.31835s, do: pause, nodes: [2]}
  - {at: 14.5428s, do: restart, nodes: [1], disk: old}
  - {at: 18.6558s, do: resume, nodes: [0, 3]}
  - {at: 20.7544s, do: link, a: 0, b: 2, pps: 400}
  - {at: 20.7544s, do: link, a: 0, b: 3, pps: 131}
  - {at: 22.5428s, do: resume, nodes: [2]}
  - {at: 30.3421s, do: resume, nodes: [1, 2, 4]}
  - {at: 30.3431s, do: heal}
spares: [2, 4]
links: [[1, 4, 200], [3, 4, 200], [2, 3, 200], [0, 4, 200], [0, 3, 200], [1, 2, 200], [1, 3, 200], [0, 1, 200], [0, 2, 200]]
---
stand_in: true
faults:
- {at: 14.6558s, do: retry_old, node: 0}
- {at: 18.6558s, do: retry_old, node: 0}
- {at: 34.3431s, do: retry_old, node: 0}
- {at: 38.3431s, do: retry_old, node: 0}
