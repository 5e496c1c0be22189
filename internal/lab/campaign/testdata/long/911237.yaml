# The simulator missed a post that led between two samples.
name: "campaign-911237"
seed: 911237
duration: 27.9089s
nodes: 3
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [1024, 1024]}
events:
  - {at: 1.8435s, do: power_loss, nodes: [0]}
  - {at: 1.8435s, do: power_loss, nodes: [1]}
  - {at: 1.8435s, do: power_loss, nodes: [2]}
  - {at: 1.8734s, do: restart, nodes: [2], disk: kept}
  - {at: 2.2171s, do: restart, nodes: [0], disk: kept}
  - {at: 2.2171s, do: restart, nodes: [1], disk: kept}
  - {at: 13.9447s, do: partition, nodes: [0, 2]}
  - {at: 14.0064s, do: promote, spare: 1}
  - {at: 14.0681s, do: heal}
  - {at: 24.0401s, do: heal}
links: [[0, 1, 400], [0, 2, 40]]
---
stand_in: true
faults:
- {at: 1.7143s, until: 11.3919s, do: one_way, node: 1}
- {at: 19.8046s, until: 20.0039s, do: full_disk, node: 1}
- {at: 5.4514s, until: 15.7788s, do: failing_reads, node: 2, every: 2}
- {at: 12.6025s, until: 21.6149s, do: failing_opens, node: 2, every: 10}
- {at: 9.9095s, until: 11.4347s, do: failing_opens, node: 0, every: 1}
- {at: 18.0064s, do: retry_old, node: 0}
- {at: 22.0064s, do: retry_old, node: 0}
- {at: 18.0681s, do: retry_old, node: 0}
- {at: 22.0681s, do: retry_old, node: 0}
