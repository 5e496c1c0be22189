# Storms over two slow links in series left readers 7 s behind.
name: "campaign-1092"
seed: 1092
duration: 1m58.0524s
nodes: 9
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 0, bytes: [1024, 1024]}
  - {at: 8.593s, pps: 142, bytes: [1024, 1024]}
  - {at: 10.037s, pps: 0, bytes: [1024, 1024]}
  - {at: 37.765s, pps: 114, bytes: [1024, 1024]}
  - {at: 42.172s, pps: 0, bytes: [1024, 1024]}
  - {at: 1m2.765s, pps: 75, bytes: [1024, 1024]}
  - {at: 1m8.26s, pps: 0, bytes: [1024, 1024]}
  - {at: 1m31.768s, pps: 74, bytes: [1024, 1024]}
  - {at: 1m37.678s, pps: 0, bytes: [1024, 1024]}
  - {at: 1m46.031s, pps: 101, bytes: [1024, 1024]}
  - {at: 1m48.145s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 1.56445s, do: snapshot, nodes: [5]}
  - {at: 2.32085s, do: snapshot, nodes: [7]}
  - {at: 6.8383s, do: crash, nodes: [7]}
  - {at: 7.736s, do: partition, nodes: [8, 4, 6, 1]}
  - {at: 8.742025s, do: promote, spare: 8}
  - {at: 9.986s, do: partition, nodes: [0, 7, 3, 5]}
  - {at: 11.8982s, do: restart, nodes: [7], disk: old}
  - {at: 12.729475s, do: promote, spare: 0}
  - {at: 13.368s, do: partition, nodes: [7, 1, 0, 3]}
  - {at: 14.4321s, do: promote, spare: 7}
  - {at: 17.2504s, do: partition, nodes: [5, 3, 0, 7]}
  - {at: 17.6244s, do: heal}
  - {at: 18.9325s, do: pause, nodes: [4]}
  - {at: 19.70065s, do: promote, spare: 5}
  - {at: 20.4143s, do: power_loss, nodes: [0]}
  - {at: 20.4143s, do: power_loss, nodes: [1]}
  - {at: 20.4143s, do: power_loss, nodes: [2]}
  - {at: 20.4143s, do: power_loss, nodes: [3]}
  - {at: 20.4143s, do: power_loss, nodes: [4]}
  - {at: 20.4143s, do: power_loss, nodes: [5]}
  - {at: 20.4143s, do: power_loss, nodes: [6]}
  - {at: 20.4143s, do: power_loss, nodes: [7]}
  - {at: 20.4143s, do: power_loss, nodes: [8]}
  - {at: 20.7233s, do: crash, nodes: [5]}
  - {at: 21.4982s, do: restart, nodes: [4], disk: kept}
  - {at: 21.5659s, do: restart, nodes: [5], disk: kept}
  - {at: 21.9204s, do: resume, nodes: [4]}
  - {at: 24.6229s, do: restart, nodes: [6], disk: kept}
  - {at: 25.4276s, do: restart, nodes: [1], disk: kept}
  - {at: 27.0514s, do: restart, nodes: [5], disk: old}
  - {at: 27.0514s, do: restart, nodes: [0], disk: kept}
  - {at: 27.0514s, do: restart, nodes: [2], disk: kept}
  - {at: 27.0514s, do: restart, nodes: [3], disk: kept}
  - {at: 27.0514s, do: restart, nodes: [7], disk: kept}
  - {at: 27.0514s, do: restart, nodes: [8], disk: kept}
  - {at: 27.0514s, do: heal}
  - {at: 27.0524s, do: heal}
  - {at: 33.0524s, do: promote}
links: [[0, 3, 400], [0, 7, 40], [1, 7, 255], [1, 8, 40], [3, 5, 400], [6, 8, 395], [2, 8, 140], [4, 8, 400]]
---
stand_in: true
faults:
- {at: 23.6066s, until: 24.04s, do: full_disk, node: 4}
- {at: 11.2017s, until: 11.3155s, do: failing_syncs, node: 4, every: 10}
