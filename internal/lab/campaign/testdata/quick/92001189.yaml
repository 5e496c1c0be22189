# A post whose reads failed gave a head below its mark, so a tablet wrongly said that it was current.
name: "campaign-92001189"
seed: 92001189
duration: 27.3628s
nodes: 4
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 205, bytes: [1, 3000]}
  - {at: 21.5824s, pps: 200, feed: "generated-mixed"}
events:
  - {at: 8.5648s, do: partition, nodes: [0]}
  - {at: 8.6621s, do: heal}
  - {at: 15.31505s, do: restart, nodes: [3], disk: empty}
  - {at: 23.8886s, do: link, a: 1, b: 2, pps: 0, loss: 0.3}
  - {at: 26.2669s, do: link, a: 1, b: 2, pps: 400, loss: 0.1}
  - {at: 26.2669s, do: crash, nodes: [0]}
  - {at: 26.2679s, do: restart, nodes: [0], disk: kept}
  - {at: 26.2679s, do: crash, nodes: [0]}
  - {at: 26.2689s, do: restart, nodes: [0], disk: kept}
  - {at: 26.2699s, do: heal}
links: [[1, 2, 200], [1, 3, 200], [0, 3, 200], [0, 1, 200]]
---
stand_in: false
segment_packets: 256
quotas: {0: 2, 1: 2, 2: 2, 3: 2}
faults:
- {at: 15.0179s, do: latest_reader, node: 3}
- {at: 11.0897s, until: 13.2435s, do: frozen_reader, node: 0}
- {at: 18.0037s, do: export, node: 2, stick: 1}
- {at: 26.2669s, do: import, node: 0, stick: 1}
- {at: 26.2679s, do: import, node: 0, stick: 1}
- {at: 15.31505s, until: 26.2689s, do: failing_reads, node: 0, every: 1}
