# The checker asked for a report whose only copy was on a disk that is dead for good.
name: "campaign-91000024"
seed: 91000024
duration: 24.3383s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 700ms, until: 24.3383s, bytes: 200, urgent: false, nodes: [0, 2, 3]}
events:
  - {at: 1.227s, do: crash, nodes: [0]}
  - {at: 3.8267s, do: snapshot, nodes: [0]}
  - {at: 7.5505s, do: restart, nodes: [0], disk: kept}
  - {at: 8.0678s, do: crash, nodes: [0]}
  - {at: 8.2637s, do: restart, nodes: [0], disk: old}
  - {at: 8.8351s, do: churn, for: 92.4ms, share: 0.2}
  - {at: 10.0144s, do: crash, nodes: [0, 2]}
  - {at: 10.1875s, do: restart, nodes: [0, 2], disk: kept}
  - {at: 16.9547s, do: heal}
positions: [[0, 0], [-695, -380], [-424, -454], [-1173, 428], [-1246, 633]]
---
stand_in: true
faults:
- {at: 10.083s, until: 16.9537s, do: frozen_reader, node: 2}
- {at: 6.6532s, until: 12.3307s, do: noise, node: 0}
- {at: 13.4885s, until: 13.6639s, do: frozen_reader, node: 2}
- {at: 5.3277s, until: 5.8086s, do: dead_disk, node: 0}
- {at: 1.7826s, do: dead_disk, node: 2}
