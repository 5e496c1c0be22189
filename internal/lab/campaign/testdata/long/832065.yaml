# A small tablet shed live packets that its waiting reader needed, since its cache was too small.
name: "campaign-832065"
seed: 832065
duration: 1m51.9804s
nodes: 7
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 189.8ms, do: power_loss, nodes: [0, 5]}
  - {at: 204.1ms, do: restart, nodes: [0, 5], disk: kept}
  - {at: 4.21395s, do: power_loss, nodes: [3]}
  - {at: 9.346s, do: crash, nodes: [6]}
  - {at: 9.347s, do: restart, nodes: [6], disk: kept}
  - {at: 16.0137s, do: crash, nodes: [2]}
  - {at: 16.0147s, do: restart, nodes: [2], disk: kept}
  - {at: 16.8558s, do: restart, nodes: [3], disk: kept}
  - {at: 23.6619s, do: partition, nodes: [0, 1]}
  - {at: 23.981s, do: heal}
  - {at: 26.9764s, do: crash, nodes: [2]}
  - {at: 26.9774s, do: restart, nodes: [2], disk: kept}
  - {at: 26.9784s, do: crash, nodes: [6]}
  - {at: 26.9794s, do: restart, nodes: [6], disk: kept}
  - {at: 26.9804s, do: heal}
links: [[0, 6, 400], [1, 6, 400], [0, 4, 400], [3, 4, 400], [4, 5, 400], [2, 6, 400]]
---
stand_in: true
urgent_every: 3
segment_packets: 128
quotas: {1: 2, 3: 2, 4: 6, 5: 3, 6: 6}
faults:
- {at: 3.5078s, until: 9.728s, do: one_way, node: 5, peer: 4}
- {at: 16.8558s, do: latest_reader, node: 3}
- {at: 16.0137s, do: import, node: 2, stick: 1}
- {at: 26.9764s, do: import, node: 2, stick: 1}
- {at: 11.7326s, do: rot, node: 2, stick: 1, places: [0.5785137766059381, 0.5198079839751302, 0.7527308379114934]}
- {at: 4.3387s, do: export, node: 0, stick: 2}
- {at: 9.346s, do: import, node: 6, stick: 2}
- {at: 26.9784s, do: import, node: 6, stick: 2}
