name: "campaign-694"
seed: 694
duration: 1m52.6752s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 230, bytes: [1024, 1024]}
  - {at: 15.496s, pps: 2712, bytes: [1024, 1024]}
  - {at: 15.746s, pps: 230, bytes: [1024, 1024]}
  - {at: 38.103s, pps: 5105, bytes: [1024, 1024]}
  - {at: 38.353s, pps: 230, bytes: [1024, 1024]}
  - {at: 56.117s, pps: 8398, bytes: [1024, 1024]}
  - {at: 56.367s, pps: 230, bytes: [1024, 1024]}
  - {at: 1m26.063s, pps: 8524, bytes: [1024, 1024]}
  - {at: 1m26.313s, pps: 230, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [2]}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [0, 1, 4]}
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [2, 3]}
  - {at: 0s, every: 3s, until: 40s, bytes: 40, urgent: true, nodes: [1, 3]}
events:
  - {at: 1.5833s, do: partition, nodes: [1]}
  - {at: 10.9494s, do: heal}
  - {at: 14.1613s, do: restart, nodes: [4], disk: empty}
  - {at: 15.4386s, do: power_loss, nodes: [0, 3, 4]}
  - {at: 15.5028s, do: restart, nodes: [0, 3, 4], disk: kept}
  - {at: 17.3277s, do: pause, nodes: [1, 5]}
  - {at: 27.1827s, do: resume, nodes: [1, 5]}
  - {at: 27.6752s, do: heal}
links: [[0, 3, 200], [0, 5, 200], [2, 5, 200], [1, 2, 200], [1, 4, 200], [0, 4, 200], [0, 2, 200], [3, 4, 200], [1, 5, 200], [2, 4, 200], [3, 5, 200]]
---
stand_in: true
urgent_every: 50
retry_reports: 1
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 4: 2, 5: 2}
faults:
- {at: 5.768s, do: latest_reader, node: 5}
- {at: 10.3983s, until: 15.6391s, do: full_disk, node: 5}
- {at: 13.8157s, until: 19.4866s, do: noise, node: 0}
- {at: 17.3203s, until: 17.6508s, do: frozen_reader, node: 0}
- {at: 14.1613s, until: 27.6742s, do: failing_opens, node: 0, every: 1}
