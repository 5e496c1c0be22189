# The checker counted on a copy that a fault had taken from the only disk in reach.
name: "campaign-43003473"
seed: 43003473
duration: 29.6455s
nodes: 4
radio: {max_links: 4, latency: 20ms, jitter: 0s, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 1.348825s, do: crash, nodes: [0]}
  - {at: 5.3953s, do: restart, nodes: [0], disk: kept}
  - {at: 11.5601s, do: crash, nodes: [0, 1, 2]}
  - {at: 17.2913s, do: restart, nodes: [0, 1, 2], disk: kept}
  - {at: 18.552s, do: power_loss, nodes: [0]}
  - {at: 18.552s, do: power_loss, nodes: [1]}
  - {at: 18.552s, do: power_loss, nodes: [2]}
  - {at: 18.552s, do: power_loss, nodes: [3]}
  - {at: 21.2425s, do: restart, nodes: [3], disk: kept}
  - {at: 21.3259s, do: restart, nodes: [0], disk: kept}
  - {at: 21.6109s, do: restart, nodes: [2], disk: kept}
  - {at: 22.4286s, do: restart, nodes: [1], disk: kept}
  - {at: 22.4286s, do: crash, nodes: [0]}
  - {at: 22.4296s, do: restart, nodes: [0], disk: kept}
  - {at: 22.4296s, do: crash, nodes: [0]}
  - {at: 22.4306s, do: restart, nodes: [0], disk: kept}
  - {at: 22.4306s, do: crash, nodes: [0]}
  - {at: 22.4316s, do: restart, nodes: [0], disk: kept}
  - {at: 22.4316s, do: crash, nodes: [0]}
  - {at: 22.4326s, do: restart, nodes: [0], disk: kept}
  - {at: 22.4336s, do: heal}
links: [[0, 3, 200], [0, 2, 200], [1, 2, 200]]
---
stand_in: false
segment_packets: 1024
quotas: {1: 3, 3: 2}
faults:
- {at: 5.3953s, do: latest_reader, node: 0}
- {at: 22.4286s, do: import, node: 0, stick: 1}
- {at: 22.4296s, do: import, node: 0, stick: 1}
- {at: 14.19s, do: rot, node: 0, stick: 1, places: [0.03364201202828365, 0.7437479873537249, 0.32538349350987295]}
- {at: 20.9768s, do: export, node: 0, stick: 2}
- {at: 22.4306s, do: import, node: 0, stick: 2}
- {at: 22.4316s, do: import, node: 0, stick: 2}
- {at: 7.7105s, until: 16.5327s, do: frozen_reader, node: 3}
- {at: 10.1785s, do: cut_file, node: 1, free: 0.6725810148123499, places: [0.11566225044409206]}
- {at: 15.8418s, until: 22.4326s, do: failing_opens, node: 0, every: 1}
