# A reader was told of a branch before the node had saved the new term.
name: "campaign-2015598"
seed: 2015598
duration: 28.3784s
nodes: 12
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [1024, 1024]}
  - {at: 19.5644s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 535.7ms, do: link, a: 4, b: 8, pps: 40, loss: 0}
  - {at: 2.812s, do: link, a: 4, b: 8, pps: 400, loss: 0.1}
  - {at: 6.8257s, do: partition, nodes: [10, 9, 11, 1, 2, 7]}
  - {at: 12.63505s, do: promote, spare: 10}
  - {at: 17.3945s, do: crash, nodes: [0]}
  - {at: 17.9214s, do: power_loss, nodes: [0]}
  - {at: 17.9214s, do: power_loss, nodes: [1]}
  - {at: 17.9214s, do: power_loss, nodes: [2]}
  - {at: 17.9214s, do: power_loss, nodes: [3]}
  - {at: 17.9214s, do: power_loss, nodes: [4]}
  - {at: 17.9214s, do: power_loss, nodes: [5]}
  - {at: 17.9214s, do: power_loss, nodes: [6]}
  - {at: 17.9214s, do: power_loss, nodes: [7]}
  - {at: 17.9214s, do: power_loss, nodes: [8]}
  - {at: 17.9214s, do: power_loss, nodes: [9]}
  - {at: 17.9214s, do: power_loss, nodes: [10]}
  - {at: 17.9214s, do: power_loss, nodes: [11]}
  - {at: 17.9396s, do: restart, nodes: [10], disk: kept}
  - {at: 17.9566s, do: restart, nodes: [6], disk: kept}
  - {at: 17.9901s, do: restart, nodes: [9], disk: kept}
  - {at: 18.0112s, do: restart, nodes: [5], disk: kept}
  - {at: 18.0559s, do: restart, nodes: [8], disk: kept}
  - {at: 18.1865s, do: restart, nodes: [0], disk: kept}
  - {at: 18.2041s, do: restart, nodes: [2], disk: kept}
  - {at: 18.2663s, do: restart, nodes: [11], disk: kept}
  - {at: 18.2962s, do: restart, nodes: [7], disk: kept}
  - {at: 18.3286s, do: restart, nodes: [1], disk: kept}
  - {at: 18.3286s, do: restart, nodes: [3], disk: kept}
  - {at: 18.3286s, do: restart, nodes: [4], disk: kept}
  - {at: 18.4444s, do: heal}
  - {at: 19.4952s, do: restart, nodes: [0], disk: kept}
  - {at: 22.2923s, do: partition, nodes: [0, 9]}
  - {at: 25.6628s, do: heal}
  - {at: 25.6638s, do: heal}
links: [[6, 7, 104], [2, 7, 385], [7, 8, 400], [6, 9, 400], [2, 11, 40], [5, 11, 400], [1, 7, 400], [9, 10, 400], [3, 5, 400], [0, 3, 375], [4, 8, 393], [3, 8, 400], [1, 11, 400], [2, 3, 110], [0, 8, 40], [10, 11, 280], [4, 5, 194], [0, 4, 40], [2, 6, 356]]
---
stand_in: true
faults:
- {at: 23.2727s, until: 25.5055s, do: one_way, node: 3, peer: 8}
- {at: 1.6858s, until: 3.0977s, do: frozen_reader, node: 5}
- {at: 18.5549s, until: 18.8432s, do: failing_writes, node: 4, every: 10}
- {at: 6.8257s, do: reuse_key, node: 0}
- {at: 10.6986s, do: reuse_key_at_next_post, node: 0}
- {at: 18.4444s, do: reuse_key, node: 0}
