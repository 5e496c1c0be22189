# A post with a shortened log rightly waits for a tablet whose disk is dead. The checker blamed it.
name: "campaign-920181"
seed: 920181
duration: 1m36.9568s
nodes: 7
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 3, bytes: [2000, 20000]}
events:
  - {at: 4.2926s, do: power_loss, nodes: [0]}
  - {at: 4.2926s, do: power_loss, nodes: [1]}
  - {at: 4.2926s, do: power_loss, nodes: [2]}
  - {at: 4.2926s, do: power_loss, nodes: [3]}
  - {at: 4.2926s, do: power_loss, nodes: [4]}
  - {at: 4.2926s, do: power_loss, nodes: [5]}
  - {at: 4.2926s, do: power_loss, nodes: [6]}
  - {at: 4.9568s, do: restart, nodes: [6], disk: kept}
  - {at: 9.2899s, do: restart, nodes: [1], disk: kept}
  - {at: 10.3294s, do: restart, nodes: [4], disk: kept}
  - {at: 10.8868s, do: restart, nodes: [0], disk: kept}
  - {at: 11.5595s, do: restart, nodes: [2], disk: kept}
  - {at: 11.5595s, do: restart, nodes: [3], disk: kept}
  - {at: 11.5595s, do: restart, nodes: [5], disk: kept}
  - {at: 11.9568s, do: heal}
positions: [[0, 0], [-720, 751], [506, -707], [11, -592], [-25, -372], [-460, -404], [-1598, 881]]
---
stand_in: true
segment_packets: 256
quotas: {1: 2, 3: 6, 6: 3}
faults:
- {at: 7.376s, do: cut_file, node: 0, free: 0.866280936627999, places: [0.8494567490914007]}
- {at: 9.4645s, do: dead_disk, node: 3}
