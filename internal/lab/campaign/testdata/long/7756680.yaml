# A mark came before the term in which it counts, and on an idle stream was never sent again.
name: "campaign-7756680"
seed: 7756680
duration: 40.6216s
nodes: 15
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [1024, 1024]}
  - {at: 6.1611s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 985.7ms, do: partition, nodes: [12, 13, 14, 0, 5, 11, 10]}
  - {at: 1.3997s, do: power_loss, nodes: [0]}
  - {at: 1.7509s, do: restart, nodes: [0], disk: kept}
  - {at: 2.14345s, do: promote, spare: 12}
  - {at: 10.2494s, do: crash, nodes: [0]}
  - {at: 10.3982s, do: promote, spare: 3}
  - {at: 10.547s, do: restart, nodes: [0], disk: kept}
  - {at: 14.5753s, do: partition, nodes: [13, 0, 14, 8, 12, 5, 2]}
  - {at: 18.2172s, do: promote, spare: 13}
  - {at: 21.5893s, do: pause, nodes: [1, 12]}
  - {at: 22.8644s, do: resume, nodes: [1, 12]}
  - {at: 29.5301s, do: crash, nodes: [14]}
  - {at: 29.5311s, do: heal}
  - {at: 35.5311s, do: promote}
links: [[5, 14, 80], [5, 7, 80], [3, 5, 80], [8, 14, 80], [7, 10, 80], [5, 6, 80], [8, 9, 80], [1, 10, 80], [9, 12, 80], [13, 14, 80], [4, 9, 80], [0, 13, 80], [2, 14, 80], [1, 11, 80], [7, 8, 80], [2, 8, 80], [2, 3, 80], [10, 11, 80], [1, 4, 80], [2, 11, 80], [12, 13, 80], [11, 12, 80], [6, 7, 80], [3, 10, 80]]
---
stand_in: false
faults:
- {at: 26.6127s, until: 26.6181s, do: noise, node: 0}
- {at: 1.2919s, do: revoke, node: 14}
- {at: 29.5301s, do: revoke, node: 14}
