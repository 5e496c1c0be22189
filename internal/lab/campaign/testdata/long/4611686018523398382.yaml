# The post had lost its index to failing reads, and took a report that was sent again under its key for a new one.
name: "campaign-4611686018523398382"
seed: 96010478
duration: 23.8541s
nodes: 14
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [1024, 1024]}
  - {at: 17.2554s, pps: 300, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 2s, until: 23.8541s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 3s, until: 23.8541s, bytes: 40, urgent: true, subject: "position", nodes: [5, 10]}
events:
  - {at: 1.6139s, do: snapshot, nodes: [0]}
  - {at: 5.1824s, do: pause, nodes: [12]}
  - {at: 5.442s, do: resume, nodes: [12]}
  - {at: 6.9545s, do: crash, nodes: [0]}
  - {at: 8.6894s, do: partition, nodes: [6, 12]}
  - {at: 13.4974s, do: restart, nodes: [0], disk: old}
  - {at: 17.3157s, do: promote}
  - {at: 19.0338s, do: heal}
  - {at: 21.6652s, do: heal}
links: [[5, 9, 200], [5, 10, 200], [5, 7, 200], [0, 5, 200], [2, 9, 200], [2, 4, 200], [7, 11, 200], [0, 1, 200], [0, 12, 200], [2, 6, 200], [6, 8, 200], [3, 4, 200], [7, 13, 200]]
---
stand_in: true
faults:
- {at: 17.2657s, until: 20.6398s, do: failing_reads, node: 0, every: 1}
- {at: 21.3157s, do: retry_old, node: 0}
- {at: 23.0338s, do: retry_old, node: 0}
