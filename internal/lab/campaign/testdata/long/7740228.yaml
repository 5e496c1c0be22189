# A stick was imported on a small tablet, which shed what its reader had yet to read.
name: "campaign-7740228"
seed: 7740228
duration: 27.2456s
nodes: 7
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 8.9497s, do: crash, nodes: [6]}
  - {at: 8.9507s, do: restart, nodes: [6], disk: kept}
  - {at: 11.7734s, do: partition, nodes: [3]}
  - {at: 11.977s, do: heal}
  - {at: 20.7522s, do: crash, nodes: [0]}
  - {at: 20.7532s, do: restart, nodes: [0], disk: kept}
  - {at: 23.3745s, do: crash, nodes: [0]}
  - {at: 23.3755s, do: restart, nodes: [0], disk: kept}
  - {at: 23.3755s, do: crash, nodes: [0]}
  - {at: 23.3765s, do: restart, nodes: [0], disk: kept}
  - {at: 23.3775s, do: crash, nodes: [6]}
  - {at: 23.3785s, do: restart, nodes: [6], disk: kept}
  - {at: 23.3795s, do: crash, nodes: [0]}
  - {at: 23.3805s, do: restart, nodes: [0], disk: kept}
  - {at: 23.3815s, do: heal}
links: [[0, 5, 184], [0, 2, 400], [3, 5, 40], [3, 4, 189], [2, 6, 227], [1, 3, 40]]
---
stand_in: false
segment_packets: 1024
quotas: {0: 2, 3: 6, 5: 2}
faults:
- {at: 17.689s, do: export, node: 0, stick: 1}
- {at: 23.3745s, do: import, node: 0, stick: 1}
- {at: 23.3755s, do: import, node: 0, stick: 1}
- {at: 136ms, do: export, node: 4, stick: 1}
- {at: 8.9497s, do: import, node: 6, stick: 1}
- {at: 23.3775s, do: import, node: 6, stick: 1}
- {at: 19.1604s, do: export, node: 1, stick: 1}
- {at: 20.7522s, do: import, node: 0, stick: 1}
- {at: 23.3795s, do: import, node: 0, stick: 1}
