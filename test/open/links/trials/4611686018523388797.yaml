name: "campaign-4611686018523388797"
seed: 96000893
duration: 1m38.2286s
nodes: 8
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 21, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 0s}
  - {at: 1.202s, pps: 485, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 0s}
  - {at: 1.452s, pps: 21, bytes: [1024, 1024]}
  - {at: 36.297s, pps: 1012, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 0s}
  - {at: 36.547s, pps: 21, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 0s}
  - {at: 55.367s, pps: 514, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 0s}
  - {at: 55.617s, pps: 21, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 0s}
  - {at: 1m15.845s, pps: 939, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 0s}
  - {at: 1m16.095s, pps: 21, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 0s}
events:
  - {at: 3.4897s, do: power_loss, nodes: [0]}
  - {at: 3.4897s, do: power_loss, nodes: [1]}
  - {at: 3.4897s, do: power_loss, nodes: [2]}
  - {at: 3.4897s, do: power_loss, nodes: [3]}
  - {at: 3.4897s, do: power_loss, nodes: [4]}
  - {at: 3.4897s, do: power_loss, nodes: [5]}
  - {at: 3.4897s, do: power_loss, nodes: [6]}
  - {at: 3.4897s, do: power_loss, nodes: [7]}
  - {at: 3.4901s, do: restart, nodes: [6], disk: kept}
  - {at: 3.5199s, do: restart, nodes: [4], disk: kept}
  - {at: 3.5223s, do: restart, nodes: [1], disk: kept}
  - {at: 3.5327s, do: restart, nodes: [0], disk: kept}
  - {at: 3.5327s, do: restart, nodes: [2], disk: kept}
  - {at: 3.5327s, do: restart, nodes: [3], disk: kept}
  - {at: 3.5327s, do: restart, nodes: [5], disk: kept}
  - {at: 3.5327s, do: restart, nodes: [7], disk: kept}
  - {at: 9.0247s, do: power_loss, nodes: [0]}
  - {at: 9.0247s, do: power_loss, nodes: [1]}
  - {at: 9.0247s, do: power_loss, nodes: [2]}
  - {at: 9.0247s, do: power_loss, nodes: [3]}
  - {at: 9.0247s, do: power_loss, nodes: [4]}
  - {at: 9.0247s, do: power_loss, nodes: [5]}
  - {at: 9.0247s, do: power_loss, nodes: [6]}
  - {at: 9.0247s, do: power_loss, nodes: [7]}
  - {at: 9.7904s, do: restart, nodes: [2], disk: kept}
  - {at: 10.1367s, do: restart, nodes: [7], disk: kept}
  - {at: 10.2567s, do: restart, nodes: [0], disk: kept}
  - {at: 11.8365s, do: restart, nodes: [6], disk: kept}
  - {at: 12.156s, do: restart, nodes: [4], disk: kept}
  - {at: 13.2276s, do: restart, nodes: [1], disk: kept}
  - {at: 13.2276s, do: restart, nodes: [3], disk: kept}
  - {at: 13.2276s, do: restart, nodes: [5], disk: kept}
  - {at: 13.2286s, do: heal}
links: [[4, 6, 175], [3, 6, 237], [0, 3, 400], [0, 7, 40], [5, 7, 40], [2, 5, 315], [1, 2, 166], [2, 4, 400]]
---
stand_in: false
urgent_every: 50
