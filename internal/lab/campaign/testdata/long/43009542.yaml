# A reused key was answered `unknown` for good, though a branch had brought its first use.
name: "campaign-43009542"
seed: 43009542
duration: 1m47.6334s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1000, 1050]}
  - {at: 21.8955s, pps: 2, bytes: [1000, 1050]}
events:
  - {at: 692.1ms, do: partition, nodes: [5, 7]}
  - {at: 1.4054s, do: churn, for: 422.5ms, share: 0.2}
  - {at: 3.5599s, do: partition, nodes: [1, 2, 3, 6]}
  - {at: 5.1373s, do: crash, nodes: [0]}
  - {at: 5.1383s, do: restart, nodes: [0], disk: kept}
  - {at: 10.09465s, do: promote, spare: 1}
  - {at: 16.6294s, do: heal}
  - {at: 16.6304s, do: crash, nodes: [0]}
  - {at: 16.6314s, do: restart, nodes: [0], disk: kept}
  - {at: 16.6324s, do: crash, nodes: [7]}
  - {at: 16.6334s, do: heal}
  - {at: 22.6334s, do: promote}
positions: [[0, 0], [-712, 81], [-310, -93], [378, -629], [-801, -897], [480, -498], [-342, -1504], [-61, -903]]
---
stand_in: true
faults:
- {at: 878.9ms, until: 1.2966s, do: frozen_reader, node: 6}
- {at: 3.5599s, do: reuse_key, node: 0}
- {at: 7.9164s, do: reuse_key_at_next_post, node: 0}
- {at: 16.6294s, do: reuse_key, node: 0}
- {at: 3.8187s, do: export, node: 0, stick: 1}
- {at: 5.1373s, do: import, node: 0, stick: 1}
- {at: 16.6304s, do: import, node: 0, stick: 1}
- {at: 693.1ms, do: usurp, node: 7}
- {at: 692.1ms, do: revoke, node: 7}
- {at: 16.6324s, do: revoke, node: 7}
- {at: 3.3693s, do: cut_file, node: 0, free: 0.18738515951792434, places: [0.17038264206501763]}
- {at: 8.9091s, until: 12.7593s, do: dead_disk, node: 0}
- {at: 12.0603s, until: 16.6324s, do: dead_disk, node: 0}
- {at: 14.09465s, do: retry_old, node: 0}
- {at: 18.09465s, do: retry_old, node: 0}
- {at: 20.6294s, do: retry_old, node: 0}
- {at: 24.6294s, do: retry_old, node: 0}
- {at: 20.6334s, do: retry_old, node: 0}
- {at: 24.6334s, do: retry_old, node: 0}
- {at: 26.6334s, do: retry_old, node: 0}
- {at: 30.6334s, do: retry_old, node: 0}
