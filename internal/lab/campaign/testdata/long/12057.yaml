# A reader waited 50 s for a short gap, while the post was slowed for it.
name: "campaign-12057"
seed: 12057
duration: 1m53.0905s
nodes: 6
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 1.59395s, do: power_loss, nodes: [4]}
  - {at: 3.7435s, do: power_loss, nodes: [0]}
  - {at: 3.7435s, do: power_loss, nodes: [1]}
  - {at: 3.7435s, do: power_loss, nodes: [2]}
  - {at: 3.7435s, do: power_loss, nodes: [3]}
  - {at: 3.7435s, do: power_loss, nodes: [4]}
  - {at: 3.7435s, do: power_loss, nodes: [5]}
  - {at: 3.7487s, do: restart, nodes: [4], disk: kept}
  - {at: 3.8302s, do: restart, nodes: [0], disk: kept}
  - {at: 3.9362s, do: restart, nodes: [2], disk: kept}
  - {at: 4.0393s, do: restart, nodes: [5], disk: kept}
  - {at: 4.0414s, do: restart, nodes: [1], disk: kept}
  - {at: 4.0414s, do: restart, nodes: [3], disk: kept}
  - {at: 6.3758s, do: restart, nodes: [4], disk: kept}
  - {at: 12.7827s, do: partition, nodes: [1]}
  - {at: 13.0268s, do: heal}
  - {at: 13.1909s, do: crash, nodes: [4]}
  - {at: 23.846s, do: restart, nodes: [4], disk: empty}
  - {at: 24.9367s, do: churn, for: 3.1528s, share: 0.05}
  - {at: 26.8898s, do: link, a: 2, b: 3, pps: 40, loss: 0.3}
  - {at: 28.0895s, do: link, a: 2, b: 3, pps: 400, loss: 0.05}
  - {at: 28.0905s, do: heal}
links: [[0, 3, 186], [1, 3, 40], [0, 2, 40], [0, 5, 400], [3, 4, 400], [2, 3, 59]]
---
stand_in: true
segment_packets: 128
quotas: {2: 3, 3: 3, 4: 2, 5: 6}
faults:
- {at: 1.7074s, until: 5.2219s, do: one_way, node: 1, peer: 3}
- {at: 19.1755s, do: rot, node: 1, places: [0.29806947195386, 0.03591619260661327, 0.978785159028326]}
- {at: 17.7513s, until: 26.4345s, do: crowded_disk, node: 0, free: 0.02}
- {at: 6.3758s, do: latest_reader, node: 4}
