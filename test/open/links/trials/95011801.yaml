name: "campaign-95011801"
seed: 95011801
duration: 2m8.5055s
nodes: 7
radio: {max_links: 4, latency: 20ms, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [1024, 1024]}
events:
  - {at: 1.3429s, do: crash, nodes: [0]}
  - {at: 4.3899s, do: pause, nodes: [1]}
  - {at: 4.8548s, do: crash, nodes: [4]}
  - {at: 5.7441s, do: restart, nodes: [4], disk: kept}
  - {at: 6.8734s, do: partition, nodes: [6, 3, 4]}
  - {at: 9.1812s, do: power_loss, nodes: [6, 3]}
  - {at: 9.1812s, do: heal}
  - {at: 12.8846s, do: pause, nodes: [6]}
  - {at: 23.6374s, do: resume, nodes: [6]}
  - {at: 28.2333s, do: restart, nodes: [0], disk: kept}
  - {at: 31.5283s, do: restart, nodes: [6, 3], disk: kept}
  - {at: 32.2306s, do: resume, nodes: [1]}
  - {at: 43.5065s, do: crash, nodes: [0]}
spares: [1, 6]
links: [[0, 1, 80], [1, 3, 80], [1, 5, 80], [1, 4, 80], [3, 6, 80], [2, 5, 80], [3, 5, 80], [2, 4, 80], [2, 3, 80], [4, 5, 80], [0, 4, 80], [0, 2, 80]]
---
stand_in: true
faults:
- {at: 13.1812s, do: retry_old, node: 0}
- {at: 17.1812s, do: retry_old, node: 0}
