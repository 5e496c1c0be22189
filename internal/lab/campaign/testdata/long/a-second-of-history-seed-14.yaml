# Two neighbours had shed a backlog of under 2,048 packets, so it came by the one slow link to a third.
name: "campaign-9012264"
seed: 14
duration: 1m50.4625s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 1.3537s, do: crash, nodes: [0]}
  - {at: 3.6009s, do: power_loss, nodes: [0]}
  - {at: 3.6009s, do: power_loss, nodes: [1]}
  - {at: 3.6009s, do: power_loss, nodes: [2]}
  - {at: 3.6009s, do: power_loss, nodes: [3]}
  - {at: 3.6009s, do: power_loss, nodes: [4]}
  - {at: 3.6009s, do: power_loss, nodes: [5]}
  - {at: 3.6009s, do: power_loss, nodes: [6]}
  - {at: 3.6009s, do: power_loss, nodes: [7]}
  - {at: 3.6511s, do: restart, nodes: [7], disk: kept}
  - {at: 3.7191s, do: restart, nodes: [4], disk: kept}
  - {at: 3.7792s, do: restart, nodes: [0], disk: kept}
  - {at: 3.7936s, do: restart, nodes: [2], disk: kept}
  - {at: 3.8188s, do: restart, nodes: [3], disk: kept}
  - {at: 3.8254s, do: restart, nodes: [1], disk: kept}
  - {at: 3.8254s, do: restart, nodes: [5], disk: kept}
  - {at: 3.8254s, do: restart, nodes: [6], disk: kept}
  - {at: 5.93s, do: crash, nodes: [1]}
  - {at: 5.931s, do: restart, nodes: [1], disk: kept}
  - {at: 7.0058s, do: restart, nodes: [0], disk: empty}
  - {at: 9.0928s, do: pause, nodes: [0, 1, 3, 4, 5, 6]}
  - {at: 9.1174s, do: resume, nodes: [0, 1, 3, 4, 5, 6]}
  - {at: 18.6924s, do: link, a: 6, b: 7, pps: 40, loss: 0.3}
  - {at: 19.1126s, do: link, a: 6, b: 7, pps: 40, loss: 0}
  - {at: 20.6382s, do: power_loss, nodes: [0]}
  - {at: 20.6382s, do: power_loss, nodes: [1]}
  - {at: 20.6382s, do: power_loss, nodes: [2]}
  - {at: 20.6382s, do: power_loss, nodes: [3]}
  - {at: 20.6382s, do: power_loss, nodes: [4]}
  - {at: 20.6382s, do: power_loss, nodes: [5]}
  - {at: 20.6382s, do: power_loss, nodes: [6]}
  - {at: 20.6382s, do: power_loss, nodes: [7]}
  - {at: 22.4979s, do: restart, nodes: [1], disk: kept}
  - {at: 23.8338s, do: restart, nodes: [7], disk: kept}
  - {at: 24.734s, do: restart, nodes: [5], disk: kept}
  - {at: 25.4595s, do: restart, nodes: [0], disk: kept}
  - {at: 25.4595s, do: restart, nodes: [2], disk: kept}
  - {at: 25.4595s, do: restart, nodes: [3], disk: kept}
  - {at: 25.4595s, do: restart, nodes: [4], disk: kept}
  - {at: 25.4595s, do: restart, nodes: [6], disk: kept}
  - {at: 25.4605s, do: crash, nodes: [1]}
  - {at: 25.4615s, do: restart, nodes: [1], disk: kept}
  - {at: 25.4625s, do: heal}
positions: [[0, 0], [389, -1103], [216, -397], [201, -315], [488, 231], [457, -517], [431, -2101], [699, -1767]]
---
stand_in: false
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 5: 6, 6: 2, 7: 2}
faults:
- {at: 23.7724s, do: rot, node: 4, places: [0.2838071602215181, 0.23171560591859475, 0.7755263812597405]}
- {at: 1.3615s, do: export, node: 3, stick: 1}
- {at: 5.93s, do: import, node: 1, stick: 1}
- {at: 25.4605s, do: import, node: 1, stick: 1}
