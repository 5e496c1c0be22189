# Frozen tablets had a retried order on the losing branch, which the simulator did not count.
name: "campaign-540175"
seed: 540175
duration: 1m3.7334s
nodes: 9
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [100, 3000], subjects: 3, removals: 0, expires: 1s}
reports:
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [1, 3, 7]}
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, subject: "position", nodes: [2, 6]}
events:
  - {at: 5.5201s, do: partition, nodes: [0, 1, 2]}
  - {at: 18.1222s, do: crash, nodes: [8]}
  - {at: 18.6115s, do: promote, spare: 3}
  - {at: 26.07s, do: promote, spare: 1}
  - {at: 34.1567s, do: promote, spare: 2}
  - {at: 41.5198s, do: promote, spare: 1}
  - {at: 52.4988s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [6, 7, 400], [6, 8, 400], [7, 8, 400], [1, 3, 400], [2, 4, 400], [0, 5, 400], [4, 6, 400], [5, 7, 400], [3, 7, 400]]
---
stand_in: true
urgent_every: 50
retry_reports: 1
faults:
- {at: 6.153s, do: revoke, node: 8}
- {at: 6.8538s, do: usurp, node: 8}
- {at: 15.1688s, do: mislead, node: 8}
- {at: 15.6659s, do: mislead, node: 8}
- {at: 16.5046s, do: mislead, node: 8}
- {at: 5.5201s, until: 58.4988s, do: frozen_reader, node: 3}
- {at: 5.5201s, until: 58.4988s, do: frozen_reader, node: 4}
- {at: 5.5201s, until: 58.4988s, do: frozen_reader, node: 5}
- {at: 5.5201s, until: 58.4988s, do: frozen_reader, node: 6}
- {at: 5.5201s, until: 58.4988s, do: frozen_reader, node: 7}
- {at: 5.5201s, until: 58.4988s, do: frozen_reader, node: 8}
- {at: 22.6115s, do: retry_old, node: 0}
- {at: 26.6115s, do: retry_old, node: 0}
- {at: 30.07s, do: retry_old, node: 0}
- {at: 34.07s, do: retry_old, node: 0}
- {at: 38.1567s, do: retry_old, node: 0}
- {at: 42.1567s, do: retry_old, node: 0}
- {at: 45.5198s, do: retry_old, node: 0}
- {at: 49.5198s, do: retry_old, node: 0}
- {at: 56.4988s, do: retry_old, node: 0}
- {at: 1m0.4988s, do: retry_old, node: 0}
