# A report followed one that a rescue had brought back, and so passed earlier ones that only a thief had accepted.
name: "campaign-9099"
seed: 9099
duration: 33.4268s
nodes: 9
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [100, 100]}
reports:
  - {at: 0s, every: 3s, until: 33.4268s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 3s, until: 33.4268s, bytes: 2500, urgent: true, subject: "position", nodes: [4]}
  - {at: 0s, every: 10s, until: 33.4268s, bytes: 20000, urgent: false, nodes: [2, 1, 4]}
  - {at: 0s, every: 2s, until: 33.4268s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 4.5494s, do: partition, nodes: [0, 1, 2]}
  - {at: 15.3236s, do: crash, nodes: [8]}
  - {at: 15.4969s, do: promote, spare: 3}
  - {at: 22.9185s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [6, 7, 400], [6, 8, 400], [7, 8, 400], [1, 3, 400], [2, 4, 400], [0, 5, 400], [4, 6, 400], [5, 7, 400], [3, 7, 400]]
---
stand_in: true
faults:
- {at: 4.9193s, do: revoke, node: 8}
- {at: 5.7095s, do: usurp, node: 8}
- {at: 14.2899s, do: mislead, node: 8}
- {at: 14.7528s, do: mislead, node: 8}
- {at: 4.5494s, until: 28.9185s, do: frozen_reader, node: 3}
- {at: 4.5494s, until: 28.9185s, do: frozen_reader, node: 4}
- {at: 4.5494s, until: 28.9185s, do: frozen_reader, node: 5}
- {at: 4.5494s, until: 28.9185s, do: frozen_reader, node: 6}
- {at: 4.5494s, until: 28.9185s, do: frozen_reader, node: 7}
- {at: 4.5494s, until: 28.9185s, do: frozen_reader, node: 8}
- {at: 19.4969s, do: retry_old, node: 0}
- {at: 23.4969s, do: retry_old, node: 0}
- {at: 26.9185s, do: retry_old, node: 0}
- {at: 30.9185s, do: retry_old, node: 0}
