name: "campaign-9075"
seed: 9075
duration: 32.7045s
nodes: 7
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 4, bytes: [1000, 1050]}
  - {at: 7.608s, pps: 1117, bytes: [1000, 1050]}
  - {at: 11.959s, pps: 4, bytes: [1000, 1050]}
reports:
  - {at: 0s, every: 3s, until: 32.7045s, bytes: 60, urgent: false, subject: "at"}
  - {at: 0s, every: 700ms, until: 32.7045s, bytes: 200, urgent: false, nodes: [6, 4, 3]}
  - {at: 0s, every: 3s, until: 32.7045s, bytes: 2500, urgent: true, subject: "position", nodes: [0, 1, 3]}
  - {at: 0s, every: 3s, until: 32.7045s, bytes: 40, urgent: true, nodes: [4, 3, 2]}
  - {at: 0s, every: 3s, until: 32.7045s, bytes: 2500, urgent: true, nodes: [0, 5]}
events:
  - {at: 5.0569s, do: partition, nodes: [2, 5, 4]}
  - {at: 12.5374s, do: promote, spare: 2}
  - {at: 17.0259s, do: power_loss, nodes: [0]}
  - {at: 20.0179s, do: heal}
  - {at: 22.9613s, do: restart, nodes: [0], disk: empty}
  - {at: 24.7487s, do: heal}
links: [[3, 4, 200], [0, 4, 200], [2, 3, 200], [3, 6, 200], [1, 4, 200], [5, 6, 200], [4, 5, 200], [1, 3, 200], [0, 6, 200], [2, 5, 200]]
---
stand_in: true
faults:
- {at: 671.6ms, until: 1.103s, do: failing_syncs, node: 0, every: 1}
- {at: 5.0569s, do: reuse_key, node: 0}
- {at: 10.0439s, do: reuse_key_at_next_post, node: 0}
- {at: 20.0179s, do: reuse_key, node: 0}
- {at: 5.1944s, until: 14.4068s, do: failing_writes, node: 4, every: 10}
- {at: 5.1944s, until: 14.4068s, do: full_disk, node: 4}
- {at: 5.1944s, until: 14.4068s, do: failing_syncs, node: 6, every: 10}
- {at: 5.1944s, until: 14.4068s, do: full_disk, node: 0}
- {at: 5.1944s, until: 14.4068s, do: full_disk, node: 6}
- {at: 5.1944s, until: 14.4068s, do: failing_writes, node: 5, every: 2}
- {at: 5.1944s, until: 14.4068s, do: failing_syncs, node: 0, every: 2}
- {at: 7.7694s, until: 7.831s, do: failing_reads, node: 0, every: 10}
- {at: 16.5374s, do: retry_old, node: 0}
- {at: 20.5374s, do: retry_old, node: 0}
- {at: 24.0179s, do: retry_old, node: 0}
- {at: 28.0179s, do: retry_old, node: 0}
- {at: 28.7487s, do: retry_old, node: 0}
