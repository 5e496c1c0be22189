# A relay that had filled its gap dropped its unverified packets, and the governor took that for a new fault.
name: "campaign-9107060"
seed: 9107060
duration: 1m41.0618s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 616.85ms, do: snapshot, nodes: [1]}
  - {at: 9.0734s, do: power_loss, nodes: [3]}
  - {at: 11.2599s, do: restart, nodes: [3], disk: empty}
  - {at: 12.4223s, do: crash, nodes: [1]}
  - {at: 14.1697s, do: power_loss, nodes: [0, 1, 2, 4]}
  - {at: 14.4347s, do: restart, nodes: [0, 1, 2, 4], disk: kept}
  - {at: 15.762s, do: restart, nodes: [1], disk: old}
  - {at: 16.0618s, do: heal}
links: [[0, 4, 400], [0, 2, 400], [2, 3, 400], [1, 3, 400], [3, 4, 400]]
---
stand_in: true
faults:
- {at: 12.9942s, do: latest_reader, node: 3}
- {at: 13.8172s, until: 16.0608s, do: frozen_reader, node: 0}
