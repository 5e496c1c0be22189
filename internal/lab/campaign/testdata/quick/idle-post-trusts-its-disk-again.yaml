# An idle post went on calling its disk failing, so a heard retry was never put to it.
name: "campaign-4611686018435488193"
seed: 8100289
duration: 20.6476s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
  - {at: 15.3773s, pps: 2, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 700ms, until: 20.6476s, bytes: 200, urgent: false, nodes: [1]}
  - {at: 0s, every: 2s, until: 20.6476s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 7.91265s, do: restart, nodes: [2], disk: empty}
  - {at: 15.7627s, do: heal}
links: [[1, 2, 400], [1, 5, 284], [0, 5, 400], [0, 4, 400], [2, 3, 320], [2, 5, 400]]
---
stand_in: true
urgent_every: 50
retry_reports: 3
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 4: 2, 5: 2}
faults:
- {at: 13.4703s, until: 15.7617s, do: failing_writes, node: 3, every: 1}
- {at: 3.718s, until: 3.7558s, do: frozen_reader, node: 0}
- {at: 7.91265s, until: 15.7617s, do: failing_reads, node: 0, every: 1}
