# A node that was current in a short-lived term still said so once it was back in the old one.
name: "campaign-4611686018522399125"
seed: 95011221
duration: 26.1832s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [1024, 1024], subjects: 600, removals: 0.1, expires: 0s}
events:
  - {at: 579.4ms, do: churn, for: 4.9904s, share: 0.5}
  - {at: 6.8139s, do: partition, nodes: [5, 7, 6]}
  - {at: 10.5989s, do: partition, nodes: [3]}
  - {at: 10.9473s, do: heal}
  - {at: 11.4536s, do: crash, nodes: [2]}
  - {at: 11.4546s, do: restart, nodes: [2], disk: kept}
  - {at: 11.5336s, do: power_loss, nodes: [5, 7]}
  - {at: 15.2129s, do: restart, nodes: [5, 7], disk: kept}
  - {at: 15.2129s, do: crash, nodes: [2]}
  - {at: 15.2139s, do: restart, nodes: [2], disk: kept}
  - {at: 15.2139s, do: crash, nodes: [2]}
  - {at: 15.2149s, do: restart, nodes: [2], disk: kept}
  - {at: 15.2159s, do: crash, nodes: [2]}
  - {at: 15.2169s, do: restart, nodes: [2], disk: kept}
  - {at: 15.2169s, do: crash, nodes: [4]}
  - {at: 15.2179s, do: restart, nodes: [4], disk: kept}
  - {at: 15.2179s, do: crash, nodes: [4]}
  - {at: 15.2189s, do: restart, nodes: [4], disk: kept}
  - {at: 15.2199s, do: crash, nodes: [6]}
  - {at: 15.2209s, do: heal}
  - {at: 21.2209s, do: promote}
links: [[0, 3, 200], [2, 3, 200], [2, 6, 200], [2, 4, 200], [0, 5, 200], [3, 7, 200], [0, 1, 200], [2, 7, 200], [0, 4, 200], [3, 6, 200], [5, 7, 200], [5, 6, 200], [4, 5, 200]]
---
stand_in: false
urgent_every: 50
faults:
- {at: 7.3704s, until: 7.5486s, do: full_disk, node: 2}
- {at: 5.3352s, until: 8.5519s, do: read_only_disk, node: 0}
- {at: 7.8277s, do: export, node: 0, stick: 1}
- {at: 15.2129s, do: import, node: 2, stick: 1}
- {at: 15.2139s, do: import, node: 2, stick: 1}
- {at: 10.0411s, do: export, node: 0, stick: 1}
- {at: 11.4536s, do: import, node: 2, stick: 1}
- {at: 15.2159s, do: import, node: 2, stick: 1}
- {at: 14.1119s, do: export, node: 0, stick: 1}
- {at: 15.2169s, do: import, node: 4, stick: 1}
- {at: 15.2179s, do: import, node: 4, stick: 1}
- {at: 6.8149s, do: usurp, node: 6}
- {at: 6.8139s, do: revoke, node: 6}
- {at: 15.2199s, do: revoke, node: 6}
- {at: 8.5979s, until: 8.7189s, do: dead_disk, node: 0}
- {at: 10.4992s, until: 10.6576s, do: dead_disk, node: 3}
- {at: 13.6736s, until: 15.2199s, do: dead_disk, node: 0}
- {at: 25.2209s, do: retry_old, node: 0}
