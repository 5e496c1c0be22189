name: "campaign-770214"
seed: 770214
duration: 1m43.2455s
nodes: 6
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 3s, until: 40s, bytes: 40, urgent: true, nodes: [4]}
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, subject: "position", nodes: [1]}
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [4, 2]}
events:
  - {at: 408.2ms, do: link, a: 4, b: 5, pps: 40, loss: 0.7}
  - {at: 895ms, do: link, a: 4, b: 5, pps: 400, loss: 0.1}
  - {at: 1.0601s, do: partition, nodes: [5, 4, 1]}
  - {at: 2.358025s, do: crash, nodes: [4]}
  - {at: 3.38435s, do: promote, spare: 5}
  - {at: 5.7086s, do: heal}
  - {at: 6.3845s, do: power_loss, nodes: [0]}
  - {at: 7.7609s, do: restart, nodes: [0], disk: empty}
  - {at: 9.3619s, do: partition, nodes: [3, 2]}
  - {at: 9.4321s, do: restart, nodes: [4], disk: kept}
  - {at: 12.2445s, do: crash, nodes: [2]}
  - {at: 12.2455s, do: heal}
  - {at: 18.2455s, do: promote, spare: 5}
links: [[0, 2, 40], [2, 3, 40], [1, 3, 400], [1, 4, 40], [4, 5, 339]]
---
stand_in: true
segment_packets: 1024
quotas: {1: 3, 3: 2, 4: 2}
faults:
- {at: 7.7615s, until: 7.84s, do: latest_reader, node: 0}
- {at: 9.4321s, do: latest_reader, node: 4}
- {at: 8.9667s, until: 10.2065s, do: failing_writes, node: 4, every: 1}
- {at: 4.5139s, until: 11.9651s, do: frozen_reader, node: 3}
- {at: 3.1143s, until: 12.2435s, do: read_only_disk, node: 1}
- {at: 1.0601s, do: reuse_key, node: 0}
- {at: 2.6096s, do: reuse_key_at_next_post, node: 0}
- {at: 5.7086s, do: reuse_key, node: 0}
- {at: 3.0563s, until: 10.5008s, do: full_disk, node: 0}
- {at: 3.0563s, until: 10.5008s, do: full_disk, node: 3}
- {at: 3.0563s, until: 10.5008s, do: failing_syncs, node: 4, every: 1}
- {at: 3.0563s, until: 10.5008s, do: failing_writes, node: 0, every: 2}
- {at: 3.0563s, until: 10.5008s, do: full_disk, node: 0}
- {at: 3.0563s, until: 10.5008s, do: failing_syncs, node: 5, every: 10}
- {at: 9.3629s, do: usurp, node: 2}
- {at: 9.3619s, do: revoke, node: 2}
- {at: 12.2445s, do: revoke, node: 2}
- {at: 6.0914s, until: 11.992s, do: frozen_reader, node: 1}
- {at: 3.1258s, until: 8.4914s, do: failing_opens, node: 0, every: 10}
- {at: 7.38435s, do: retry_old, node: 0}
- {at: 11.38435s, do: retry_old, node: 0}
- {at: 9.7086s, do: retry_old, node: 0}
- {at: 13.7086s, do: retry_old, node: 0}
- {at: 16.2455s, do: retry_old, node: 0}
- {at: 20.2455s, do: retry_old, node: 0}
- {at: 22.2455s, do: retry_old, node: 0}
- {at: 26.2455s, do: retry_old, node: 0}
