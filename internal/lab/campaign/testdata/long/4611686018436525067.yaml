name: "campaign-4611686018436525067"
seed: 9137163
duration: 1m53.3836s
nodes: 10
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024], subjects: 150, removals: 0.1, expires: 8s}
events:
  - {at: 1.240875s, do: power_loss, nodes: [9]}
  - {at: 2.1472s, do: partition, nodes: [0]}
  - {at: 4.9635s, do: restart, nodes: [9], disk: kept}
  - {at: 10.879s, do: heal}
  - {at: 13.4027s, do: crash, nodes: [5]}
  - {at: 13.4037s, do: restart, nodes: [5], disk: kept}
  - {at: 15.5068s, do: crash, nodes: [0]}
  - {at: 15.5078s, do: restart, nodes: [0], disk: kept}
  - {at: 16.797s, do: partition, nodes: [6]}
  - {at: 16.9458s, do: heal}
  - {at: 18.2362s, do: power_loss, nodes: [0]}
  - {at: 18.2362s, do: power_loss, nodes: [1]}
  - {at: 18.2362s, do: power_loss, nodes: [2]}
  - {at: 18.2362s, do: power_loss, nodes: [3]}
  - {at: 18.2362s, do: power_loss, nodes: [4]}
  - {at: 18.2362s, do: power_loss, nodes: [5]}
  - {at: 18.2362s, do: power_loss, nodes: [6]}
  - {at: 18.2362s, do: power_loss, nodes: [7]}
  - {at: 18.2362s, do: power_loss, nodes: [8]}
  - {at: 18.2362s, do: power_loss, nodes: [9]}
  - {at: 18.2459s, do: restart, nodes: [4], disk: kept}
  - {at: 18.2568s, do: restart, nodes: [1], disk: kept}
  - {at: 18.2719s, do: restart, nodes: [3], disk: kept}
  - {at: 18.2719s, do: restart, nodes: [6], disk: kept}
  - {at: 18.2753s, do: restart, nodes: [8], disk: kept}
  - {at: 18.2807s, do: restart, nodes: [7], disk: kept}
  - {at: 18.2904s, do: restart, nodes: [0], disk: kept}
  - {at: 18.3047s, do: restart, nodes: [9], disk: kept}
  - {at: 18.3092s, do: restart, nodes: [2], disk: kept}
  - {at: 18.3098s, do: restart, nodes: [5], disk: kept}
  - {at: 28.3796s, do: crash, nodes: [5]}
  - {at: 28.3806s, do: restart, nodes: [5], disk: kept}
  - {at: 28.3816s, do: crash, nodes: [0]}
  - {at: 28.3826s, do: restart, nodes: [0], disk: kept}
  - {at: 28.3836s, do: heal}
links: [[0, 4, 80], [0, 6, 80], [6, 9, 80], [4, 5, 80], [0, 7, 80], [2, 6, 80], [3, 9, 80], [1, 9, 80], [7, 8, 80]]
---
stand_in: true
segment_packets: 256
quotas: {0: 2, 1: 2, 4: 3, 5: 3, 8: 2, 9: 2}
faults:
- {at: 17.9854s, until: 22.3979s, do: latest_reader, node: 4}
- {at: 21.711s, until: 28.3786s, do: failing_writes, node: 5, every: 10}
- {at: 21.711s, until: 28.3786s, do: full_disk, node: 0}
- {at: 21.711s, until: 28.3786s, do: full_disk, node: 6}
- {at: 21.711s, until: 28.3786s, do: failing_writes, node: 3, every: 10}
- {at: 21.711s, until: 28.3786s, do: full_disk, node: 2}
- {at: 21.711s, until: 28.3786s, do: failing_syncs, node: 0, every: 1}
- {at: 21.711s, until: 28.3786s, do: full_disk, node: 3}
- {at: 21.711s, until: 28.3786s, do: full_disk, node: 0}
- {at: 21.711s, until: 28.3786s, do: full_disk, node: 5}
- {at: 18.3222s, do: rot, node: 7, places: [0.182475004892506, 0.8408503732391592, 0.03740273369876013]}
- {at: 2.2594s, do: export, node: 0, stick: 1}
- {at: 13.4027s, do: import, node: 5, stick: 1}
- {at: 28.3796s, do: import, node: 5, stick: 1}
- {at: 7.0408s, do: export, node: 0, stick: 1}
- {at: 15.5068s, do: import, node: 0, stick: 1}
- {at: 28.3816s, do: import, node: 0, stick: 1}
- {at: 4.9635s, do: latest_reader, node: 9}
- {at: 451ms, until: 1.7178s, do: failing_opens, node: 0, every: 1}
