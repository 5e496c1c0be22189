# The simulator missed the shed of a segment that a tablet had delivered and not yet written.
name: "campaign-100005072"
seed: 100005072
duration: 32.9206s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
  - {at: 7.8877s, pps: 20, bytes: [1024, 1024]}
  - {at: 23.9182s, pps: 100, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 700ms, until: 32.9206s, bytes: 200, urgent: false, nodes: [0]}
events:
  - {at: 4.2641s, do: churn, for: 57.7ms, share: 0.05}
  - {at: 5.2633s, do: partition, nodes: [2, 3, 1]}
  - {at: 5.9294s, do: power_loss, nodes: [0]}
  - {at: 5.9294s, do: power_loss, nodes: [1]}
  - {at: 5.9294s, do: power_loss, nodes: [2]}
  - {at: 5.9294s, do: power_loss, nodes: [3]}
  - {at: 5.9294s, do: power_loss, nodes: [4]}
  - {at: 5.9629s, do: restart, nodes: [4], disk: kept}
  - {at: 5.9668s, do: restart, nodes: [3], disk: kept}
  - {at: 6.0232s, do: restart, nodes: [0], disk: kept}
  - {at: 6.0742s, do: restart, nodes: [2], disk: kept}
  - {at: 6.1233s, do: restart, nodes: [1], disk: kept}
  - {at: 6.8989s, do: crash, nodes: [1, 3]}
  - {at: 8.409725s, do: promote, spare: 2}
  - {at: 10.3953s, do: partition, nodes: [0, 3, 2]}
  - {at: 10.4324s, do: crash, nodes: [0]}
  - {at: 10.6756s, do: restart, nodes: [0], disk: empty}
  - {at: 12.698025s, do: promote, spare: 0}
  - {at: 14.2374s, do: promote}
  - {at: 14.9091s, do: restart, nodes: [1, 3], disk: kept}
  - {at: 17.0184s, do: partition, nodes: [1, 4, 0]}
  - {at: 17.66535s, do: promote, spare: 1}
  - {at: 17.849s, do: heal}
  - {at: 19.6062s, do: crash, nodes: [2]}
  - {at: 19.6072s, do: restart, nodes: [2], disk: kept}
  - {at: 19.6072s, do: crash, nodes: [2]}
  - {at: 19.6082s, do: restart, nodes: [2], disk: kept}
  - {at: 19.6082s, do: crash, nodes: [0]}
  - {at: 19.6092s, do: restart, nodes: [0], disk: kept}
  - {at: 19.6092s, do: crash, nodes: [0]}
  - {at: 19.6102s, do: restart, nodes: [0], disk: kept}
  - {at: 19.6112s, do: heal}
  - {at: 25.6112s, do: promote}
links: [[1, 3, 200], [1, 4, 200], [2, 3, 200], [0, 3, 200], [3, 4, 200], [0, 1, 200]]
---
stand_in: true
urgent_every: 3
segment_packets: 128
quotas: {0: 6, 1: 2, 2: 2, 3: 2, 4: 2}
faults:
- {at: 7.9013s, until: 8.9846s, do: noise, node: 0}
- {at: 4.513s, until: 15.1037s, do: frozen_reader, node: 0}
- {at: 15.2216s, do: export, node: 1, stick: 1}
- {at: 19.6062s, do: import, node: 2, stick: 1}
- {at: 19.6072s, do: import, node: 2, stick: 1}
- {at: 18.0356s, do: export, node: 4, stick: 1}
- {at: 19.6082s, do: import, node: 0, stick: 1}
- {at: 19.6092s, do: import, node: 0, stick: 1}
- {at: 6.0074s, do: latest_reader, node: 2}
- {at: 603.1ms, until: 8.8096s, do: frozen_reader, node: 1}
- {at: 11.4877s, until: 11.8508s, do: failing_opens, node: 2, every: 1}
- {at: 12.409725s, do: retry_old, node: 0}
- {at: 16.409725s, do: retry_old, node: 0}
- {at: 16.698025s, do: retry_old, node: 0}
- {at: 20.698025s, do: retry_old, node: 0}
- {at: 18.2374s, do: retry_old, node: 0}
- {at: 22.2374s, do: retry_old, node: 0}
- {at: 21.66535s, do: retry_old, node: 0}
- {at: 25.66535s, do: retry_old, node: 0}
- {at: 21.849s, do: retry_old, node: 0}
- {at: 25.849s, do: retry_old, node: 0}
- {at: 23.6112s, do: retry_old, node: 0}
- {at: 27.6112s, do: retry_old, node: 0}
- {at: 29.6112s, do: retry_old, node: 0}
