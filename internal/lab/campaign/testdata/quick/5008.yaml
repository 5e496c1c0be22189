# The post cruised far above a cut that had fallen.
name: "campaign-5008"
seed: 5008
duration: 1m39.9364s
nodes: 6
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 4.7938s, do: power_loss, nodes: [0]}
  - {at: 4.7938s, do: power_loss, nodes: [1]}
  - {at: 4.7938s, do: power_loss, nodes: [2]}
  - {at: 4.7938s, do: power_loss, nodes: [3]}
  - {at: 4.7938s, do: power_loss, nodes: [4]}
  - {at: 4.7938s, do: power_loss, nodes: [5]}
  - {at: 4.8138s, do: restart, nodes: [4], disk: kept}
  - {at: 4.8607s, do: restart, nodes: [3], disk: kept}
  - {at: 4.8632s, do: restart, nodes: [5], disk: kept}
  - {at: 4.8777s, do: restart, nodes: [0], disk: kept}
  - {at: 4.9358s, do: restart, nodes: [2], disk: kept}
  - {at: 4.9837s, do: restart, nodes: [1], disk: kept}
  - {at: 5.2183s, do: pause, nodes: [0]}
  - {at: 5.5696s, do: resume, nodes: [0]}
  - {at: 9.3614s, do: link, a: 0, b: 5, pps: 40, loss: 0.7}
  - {at: 9.7251s, do: link, a: 0, b: 5, pps: 40, loss: 0.01}
  - {at: 14.9364s, do: heal}
links: [[0, 2, 400], [2, 4, 400], [0, 5, 400], [1, 4, 400], [3, 5, 400]]
---
stand_in: true
faults:
- {at: 10.4945s, until: 13.3094s, do: one_way, node: 5, peer: 3}
- {at: 2.7156s, until: 2.8663s, do: full_disk, node: 1}
- {at: 4.6781s, until: 4.7153s, do: frozen_reader, node: 5}
