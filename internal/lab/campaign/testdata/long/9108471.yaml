# Shed history crossed a slow link too slowly, so the post held a branch back.
name: "campaign-9108471"
seed: 9108471
duration: 38.2053s
nodes: 7
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
  - {at: 30.8737s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 33.9ms, do: partition, nodes: [3, 0, 5]}
  - {at: 2.760725s, do: promote, spare: 3}
  - {at: 4.919s, do: partition, nodes: [6, 5, 3]}
  - {at: 5.55355s, do: promote, spare: 6}
  - {at: 7.4572s, do: heal}
  - {at: 7.6237s, do: pause, nodes: [0, 3, 4]}
  - {at: 7.994s, do: resume, nodes: [0, 3, 4]}
  - {at: 8.0234s, do: partition, nodes: [6, 5, 3]}
  - {at: 9.348s, do: promote, spare: 6}
  - {at: 10.9412s, do: heal}
  - {at: 10.9499s, do: partition, nodes: [1, 4, 2]}
  - {at: 12.302s, do: link, a: 5, b: 6, pps: 400, loss: 0}
  - {at: 12.4931s, do: link, a: 5, b: 6, pps: 40, loss: 0.01}
  - {at: 13.943325s, do: promote, spare: 1}
  - {at: 14.7305s, do: power_loss, nodes: [0]}
  - {at: 14.7305s, do: power_loss, nodes: [1]}
  - {at: 14.7305s, do: power_loss, nodes: [2]}
  - {at: 14.7305s, do: power_loss, nodes: [3]}
  - {at: 14.7305s, do: power_loss, nodes: [4]}
  - {at: 14.7305s, do: power_loss, nodes: [5]}
  - {at: 14.7305s, do: power_loss, nodes: [6]}
  - {at: 14.751s, do: restart, nodes: [6], disk: kept}
  - {at: 14.7794s, do: restart, nodes: [0], disk: kept}
  - {at: 14.7913s, do: restart, nodes: [1], disk: kept}
  - {at: 14.7913s, do: restart, nodes: [2], disk: kept}
  - {at: 14.7913s, do: restart, nodes: [3], disk: kept}
  - {at: 14.7913s, do: restart, nodes: [4], disk: kept}
  - {at: 14.7913s, do: restart, nodes: [5], disk: kept}
  - {at: 22.9236s, do: heal}
  - {at: 25.4384s, do: heal}
  - {at: 31.4384s, do: promote}
links: [[1, 3, 400], [1, 4, 400], [0, 1, 400], [3, 5, 400], [5, 6, 400], [1, 2, 400], [0, 3, 400]]
---
stand_in: true
segment_packets: 128
quotas: {0: 3, 1: 2, 2: 2, 3: 6, 4: 2, 5: 2, 6: 2}
faults:
- {at: 16.3812s, until: 25.4374s, do: crowded_disk, node: 3, free: 0.5}
- {at: 9.7275s, until: 10.0261s, do: full_disk, node: 5}
- {at: 17.8967s, until: 25.4374s, do: read_only_disk, node: 3}
- {at: 23.634s, do: latest_reader, node: 6}
