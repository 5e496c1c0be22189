# The checker missed a takeover that came after the last offer.
name: "campaign-2251799821395502"
seed: 2251799821395502
duration: 22.3266s
nodes: 7
radio: {max_links: 4, latency: 20ms, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1, 3000], subjects: 150, removals: 0.1, expires: 8s}
  - {at: 19.6367s, pps: 0, bytes: [100, 100], subjects: 150, removals: 0.1, expires: 8s}
reports:
  - {at: 0s, every: 3s, until: 22.3266s, bytes: 2500, urgent: true, nodes: [6, 2]}
  - {at: 0s, every: 700ms, until: 22.3266s, bytes: 200, urgent: false, nodes: [0]}
  - {at: 0s, every: 3s, until: 22.3266s, bytes: 2500, urgent: true, subject: "position", nodes: [1, 5]}
  - {at: 0s, every: 700ms, until: 22.3266s, bytes: 200, urgent: false, nodes: [5, 1]}
events:
  - {at: 18.7471s, do: power_loss, nodes: [0]}
  - {at: 18.7471s, do: power_loss, nodes: [1]}
  - {at: 18.7471s, do: power_loss, nodes: [2]}
  - {at: 18.7471s, do: power_loss, nodes: [3]}
  - {at: 18.7471s, do: power_loss, nodes: [4]}
  - {at: 18.7471s, do: power_loss, nodes: [5]}
  - {at: 18.7471s, do: power_loss, nodes: [6]}
  - {at: 19.5207s, do: restart, nodes: [5], disk: kept}
  - {at: 19.562s, do: restart, nodes: [2], disk: kept}
  - {at: 19.9472s, do: restart, nodes: [4], disk: kept}
  - {at: 20.0304s, do: restart, nodes: [1], disk: kept}
  - {at: 20.1264s, do: restart, nodes: [0], disk: kept}
  - {at: 20.7557s, do: restart, nodes: [3], disk: kept}
  - {at: 20.7557s, do: restart, nodes: [6], disk: kept}
  - {at: 20.7567s, do: heal}
  - {at: 20.7567s, do: power_loss, nodes: [1]}
spares: [6]
observers: [3]
links: [[0, 1, 128], [1, 4, 40], [1, 2, 385], [1, 5, 400], [2, 3, 400], [2, 4, 400], [4, 5, 400], [3, 6, 40]]
---
stand_in: true
urgent_every: 50
retry_reports: 10
faults:
- {at: 5.8697s, do: cut_file, node: 0, free: 0.3483949160307681, places: [1.8014282074781631]}
- {at: 221.1ms, until: 10.7018s, do: dead_disk, node: 2}
- {at: 15.0857s, until: 15.2233s, do: dead_disk, node: 0}
