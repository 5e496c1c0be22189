name: "campaign-2251799821395528"
seed: 2251799821395528
duration: 1m50.1098s
nodes: 6
radio: {max_links: 4, latency: 20ms, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1000, 1050], subjects: 3, removals: 0.1, expires: 1s, stamps: 5}
  - {at: 23.9905s, pps: 0, bytes: [100, 100], subjects: 3, removals: 0.1, expires: 1s, stamps: 5}
  - {at: 25.1098s, pps: 60, bytes: [1024, 1024], subjects: 3, removals: 0.1, expires: 1s, stamps: 5}
reports:
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [2, 0]}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [1]}
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, subject: "position", nodes: [0, 1]}
events:
  - {at: 863.15ms, do: snapshot, nodes: [3]}
  - {at: 1.8988s, do: crash, nodes: [3]}
  - {at: 1.9648s, do: restart, nodes: [3], disk: old}
  - {at: 3.6892s, do: partition, nodes: [1, 5, 2]}
  - {at: 5.428075s, do: promote, spare: 1}
  - {at: 7.8334s, do: crash, nodes: [0]}
  - {at: 9.1532s, do: partition, nodes: [1, 5, 0]}
  - {at: 11.0191s, do: partition, nodes: [3, 4, 0]}
  - {at: 11.6421s, do: promote, spare: 1}
  - {at: 12.98545s, do: promote, spare: 3}
  - {at: 15.4938s, do: restart, nodes: [0], disk: empty}
  - {at: 17.9662s, do: promote}
  - {at: 19.1088s, do: heal}
  - {at: 19.1098s, do: heal}
  - {at: 25.1098s, do: promote}
observers: [2, 5]
links: [[1, 2, 40], [0, 1, 40], [0, 4, 40], [3, 4, 400], [0, 2, 131], [1, 5, 40], [0, 5, 40]]
---
stand_in: false
urgent_every: 50
faults:
- {at: 2.0727s, until: 4.9849s, do: crowded_disk, node: 3, free: 0.2}
- {at: 9.428075s, do: retry_old, node: 0}
- {at: 13.428075s, do: retry_old, node: 0}
- {at: 15.6421s, do: retry_old, node: 0}
- {at: 19.6421s, do: retry_old, node: 0}
- {at: 16.98545s, do: retry_old, node: 0}
- {at: 20.98545s, do: retry_old, node: 0}
- {at: 21.9662s, do: retry_old, node: 0}
- {at: 25.9662s, do: retry_old, node: 0}
- {at: 23.1088s, do: retry_old, node: 0}
- {at: 27.1088s, do: retry_old, node: 0}
- {at: 23.1098s, do: retry_old, node: 0}
- {at: 27.1098s, do: retry_old, node: 0}
- {at: 29.1098s, do: retry_old, node: 0}
- {at: 33.1098s, do: retry_old, node: 0}
