# A healthy tablet that returned among starved ones kept losing its links to them, and to current tablets' bids.
name: "campaign-4503599627370611"
seed: 4503599627370611
duration: 1m59.7754s
nodes: 20
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 100], [900, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 191, bytes: [1024, 1024], subjects: 3, removals: 0.5, expires: 0s}
files:
  - {at: 25.6883s, name: "plan", bytes: 100}
  - {at: 9.2965s, name: "map", bytes: 300000}
events:
  - {at: 10.4282s, do: crash, nodes: [14]}
  - {at: 25.698s, do: restart, nodes: [14], disk: kept}
positions: [[35, 3], [40, 88], [42, 121], [46, 99], [53, 98], [64, 33], [66, 90], [68, 51], [78, 44], [92, 121], [95, 47], [109, 112], [113, 14], [114, 49], [116, 100], [117, 119], [118, 77], [137, 15], [145, 131], [148, 43]]
---
stand_in: true
faults:
- {at: 21.3381s, until: 34.7754s, do: starved, node: 15, free: 0.38, by: 442.1ms}
- {at: 21.3381s, until: 34.7754s, do: starved, node: 16, free: 0.38, by: 442.1ms}
- {at: 21.3381s, until: 34.7754s, do: starved, node: 17, free: 0.38, by: 442.1ms}
- {at: 21.3381s, until: 34.7754s, do: starved, node: 18, free: 0.38, by: 442.1ms}
- {at: 21.3381s, until: 34.7754s, do: starved, node: 19, free: 0.38, by: 442.1ms}
