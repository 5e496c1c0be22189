# A report that was sent before its tablet recalled a thief's ones followed a rescued one, and passed those with no mark.
name: "campaign-77154"
seed: 77154
duration: 36.1519s
nodes: 9
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [100, 100], subjects: 3, removals: 0.5, expires: 1s}
reports:
  - {at: 0s, every: 10s, until: 36.1519s, bytes: 20000, urgent: false, nodes: [8]}
  - {at: 0s, every: 2s, until: 36.1519s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 700ms, until: 36.1519s, bytes: 200, urgent: false, nodes: [6, 3, 4]}
events:
  - {at: 4.4386s, do: partition, nodes: [0, 1, 2]}
  - {at: 16.6107s, do: crash, nodes: [8]}
  - {at: 17.1677s, do: promote, spare: 3}
  - {at: 27.9455s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [6, 7, 400], [6, 8, 400], [7, 8, 400], [1, 3, 400], [2, 4, 400], [0, 5, 400], [4, 6, 400], [5, 7, 400], [3, 7, 400]]
---
stand_in: false
urgent_every: 50
retry_reports: 1
faults:
- {at: 5.1652s, do: revoke, node: 8}
- {at: 6.0526s, do: usurp, node: 8}
- {at: 14.734s, do: mislead, node: 8}
- {at: 15.2134s, do: mislead, node: 8}
- {at: 4.4386s, until: 33.9455s, do: frozen_reader, node: 3}
- {at: 4.4386s, until: 33.9455s, do: frozen_reader, node: 4}
- {at: 4.4386s, until: 33.9455s, do: frozen_reader, node: 5}
- {at: 4.4386s, until: 33.9455s, do: frozen_reader, node: 6}
- {at: 4.4386s, until: 33.9455s, do: frozen_reader, node: 7}
- {at: 4.4386s, until: 33.9455s, do: frozen_reader, node: 8}
- {at: 21.1677s, do: retry_old, node: 0}
- {at: 25.1677s, do: retry_old, node: 0}
- {at: 31.9455s, do: retry_old, node: 0}
- {at: 35.9455s, do: retry_old, node: 0}
