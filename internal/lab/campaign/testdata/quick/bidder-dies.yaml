# The post died as it bid for its role again, and no voter counted until it should answer.
name: "campaign-191"
seed: 191
duration: 2m19.0083s
nodes: 6
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
events:
  - {at: 4.7393s, do: partition, nodes: [0, 5]}
  - {at: 5.6432s, do: heal}
  - {at: 6.3153s, do: partition, nodes: [0, 4, 1]}
  - {at: 8.5765s, do: power_loss, nodes: [0, 4]}
  - {at: 8.5765s, do: restart, nodes: [1], disk: empty}
  - {at: 8.5765s, do: heal}
  - {at: 13.8059s, do: partition, nodes: [0]}
  - {at: 16.5765s, do: restart, nodes: [0, 4], disk: kept}
  - {at: 42.7586s, do: heal}
  - {at: 54.0093s, do: crash, nodes: [0]}
spares: [4]
positions: [[0, 0], [191, 13], [-34, 478], [-598, -734], [-855, -152], [-854, -638]]
---
stand_in: true
faults:
- {at: 9.6432s, do: retry_old, node: 0}
- {at: 13.6432s, do: retry_old, node: 0}
- {at: 12.5765s, do: retry_old, node: 0}
- {at: 16.5765s, do: retry_old, node: 0}
- {at: 46.7586s, do: retry_old, node: 0}
- {at: 50.7586s, do: retry_old, node: 0}
