# A thief's post accepts a tablet's urgent reports, and an honest branch then its last one, which is recovered before the others are sent again.
name: "campaign-155"
seed: 155
duration: 38.0651s
nodes: 9
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [100, 100], subjects: 3, removals: 0.1, expires: 1s}
reports:
  - {at: 0s, every: 10s, until: 30s, bytes: 200, urgent: true, subject: at, nodes: [4, 5]}
events:
  - {at: 5.3248s, do: partition, nodes: [0, 1, 2]}
  - {at: 16.8788s, do: crash, nodes: [8]}
  - {at: 17.8732s, do: promote, spare: 3}
  - {at: 26.046s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [6, 7, 400], [6, 8, 400], [7, 8, 400], [1, 3, 400], [2, 4, 400], [0, 5, 400], [4, 6, 400], [5, 7, 400], [3, 7, 400]]
---
stand_in: true
faults:
- {at: 5.5846s, do: revoke, node: 8}
- {at: 6.1534s, do: usurp, node: 8}
- {at: 14.7594s, do: mislead, node: 8}
- {at: 14.961s, do: mislead, node: 8}
- {at: 5.3248s, until: 32.046s, do: frozen_reader, node: 3}
- {at: 5.3248s, until: 32.046s, do: frozen_reader, node: 4}
- {at: 5.3248s, until: 32.046s, do: frozen_reader, node: 5}
- {at: 5.3248s, until: 32.046s, do: frozen_reader, node: 6}
- {at: 5.3248s, until: 32.046s, do: frozen_reader, node: 7}
- {at: 5.3248s, until: 32.046s, do: frozen_reader, node: 8}
- {at: 21.8732s, do: retry_old, node: 0}
- {at: 25.8732s, do: retry_old, node: 0}
- {at: 30.046s, do: retry_old, node: 0}
- {at: 34.046s, do: retry_old, node: 0}
