# A new post lost power between removing new-site and saving its first opening, and then waited for promote.
name: "campaign-9102891"
seed: 9102891
duration: 1m34.5739s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 4, feed: "generated-mixed"}
  - {at: 3.57s, pps: 1511, feed: "generated-mixed"}
  - {at: 5.191s, pps: 4, feed: "generated-mixed"}
  - {at: 32.919s, pps: 800, feed: "generated-mixed"}
  - {at: 38.864s, pps: 4, feed: "generated-mixed"}
  - {at: 44.237s, pps: 1297, feed: "generated-mixed"}
  - {at: 45.453s, pps: 4, feed: "generated-mixed"}
  - {at: 54.162s, pps: 886, feed: "generated-mixed"}
  - {at: 55.589s, pps: 4, feed: "generated-mixed"}
  - {at: 1m8.696s, pps: 885, feed: "generated-mixed"}
  - {at: 1m12.947s, pps: 4, feed: "generated-mixed"}
  - {at: 1m21.411s, pps: 1035, feed: "generated-mixed"}
  - {at: 1m22.858s, pps: 4, feed: "generated-mixed"}
  - {at: 1m30.102s, pps: 1344, feed: "generated-mixed"}
  - {at: 1m31.672s, pps: 4, feed: "generated-mixed"}
events:
  - {at: 1.198775s, do: power_loss, nodes: [2]}
  - {at: 1.219s, do: power_loss, nodes: [0]}
  - {at: 1.219s, do: power_loss, nodes: [1]}
  - {at: 1.219s, do: power_loss, nodes: [2]}
  - {at: 1.219s, do: power_loss, nodes: [3]}
  - {at: 1.219s, do: power_loss, nodes: [4]}
  - {at: 1.2467s, do: link, a: 1, b: 2, pps: 40, loss: 0.3}
  - {at: 1.2678s, do: restart, nodes: [3], disk: kept}
  - {at: 1.3911s, do: restart, nodes: [0], disk: kept}
  - {at: 1.3911s, do: restart, nodes: [1], disk: kept}
  - {at: 1.3911s, do: restart, nodes: [2], disk: kept}
  - {at: 1.3911s, do: restart, nodes: [4], disk: kept}
  - {at: 1.3913s, do: link, a: 1, b: 2, pps: 400, loss: 0}
  - {at: 4.7s, do: power_loss, nodes: [0]}
  - {at: 4.7s, do: power_loss, nodes: [1]}
  - {at: 4.7s, do: power_loss, nodes: [2]}
  - {at: 4.7s, do: power_loss, nodes: [3]}
  - {at: 4.7s, do: power_loss, nodes: [4]}
  - {at: 4.7951s, do: restart, nodes: [2], disk: kept}
  - {at: 7.3329s, do: crash, nodes: [1]}
  - {at: 7.3339s, do: restart, nodes: [1], disk: kept}
  - {at: 8.216s, do: pause, nodes: [0]}
  - {at: 8.4034s, do: restart, nodes: [4], disk: kept}
  - {at: 9.5669s, do: resume, nodes: [0]}
  - {at: 9.5669s, do: restart, nodes: [0], disk: kept}
  - {at: 9.5669s, do: restart, nodes: [1], disk: kept}
  - {at: 9.5669s, do: restart, nodes: [2], disk: kept}
  - {at: 9.5669s, do: restart, nodes: [3], disk: kept}
  - {at: 9.5669s, do: crash, nodes: [1]}
  - {at: 9.5679s, do: restart, nodes: [1], disk: kept}
  - {at: 9.5679s, do: crash, nodes: [1]}
  - {at: 9.5689s, do: restart, nodes: [1], disk: kept}
  - {at: 9.5689s, do: crash, nodes: [0]}
  - {at: 9.5699s, do: restart, nodes: [0], disk: kept}
  - {at: 9.5699s, do: crash, nodes: [0]}
  - {at: 9.5709s, do: restart, nodes: [0], disk: kept}
  - {at: 9.5719s, do: crash, nodes: [1]}
  - {at: 9.5729s, do: restart, nodes: [1], disk: kept}
  - {at: 9.5739s, do: heal}
  - {at: 9.5739s, do: crash, nodes: [4]}
links: [[0, 1, 400], [1, 2, 40], [0, 4, 400], [0, 3, 243]]
---
stand_in: true
faults:
- {at: 4.7951s, do: latest_reader, node: 2}
- {at: 5.0347s, until: 9.5669s, do: crowded_disk, node: 0, free: 0.08}
- {at: 759ms, until: 9.5669s, do: failing_syncs, node: 0, every: 2}
- {at: 759ms, until: 9.5669s, do: full_disk, node: 0}
- {at: 759ms, until: 9.5669s, do: failing_writes, node: 2, every: 2}
- {at: 759ms, until: 9.5669s, do: failing_writes, node: 4, every: 1}
- {at: 759ms, until: 9.5669s, do: failing_syncs, node: 0, every: 2}
- {at: 7.9644s, do: export, node: 4, stick: 1}
- {at: 9.5669s, do: import, node: 1, stick: 1}
- {at: 9.5679s, do: import, node: 1, stick: 1}
- {at: 6.718s, do: export, node: 3, stick: 1}
- {at: 9.5689s, do: import, node: 0, stick: 1}
- {at: 9.5699s, do: import, node: 0, stick: 1}
- {at: 2.1025s, do: export, node: 0, stick: 1}
- {at: 7.3329s, do: import, node: 1, stick: 1}
- {at: 9.5719s, do: import, node: 1, stick: 1}
