name: "campaign-9090"
seed: 9090
duration: 18.2157s
nodes: 8
radio: {max_links: 4, latency: 20ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 1021, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 3s, until: 18.2157s, bytes: 60, urgent: false, subject: "at"}
  - {at: 0s, every: 700ms, until: 18.2157s, bytes: 200, urgent: false, nodes: [0, 1]}
  - {at: 0s, every: 10s, until: 18.2157s, bytes: 20000, urgent: false, nodes: [5]}
  - {at: 0s, every: 3s, until: 18.2157s, bytes: 40, urgent: true, subject: "position", nodes: [1, 4]}
events:
  - {at: 59ms, do: link, a: 5, b: 0, pps: 40, loss: 0}
  - {at: 1.1205s, do: crash, nodes: [6]}
  - {at: 1.4241s, do: restart, nodes: [6], disk: empty}
  - {at: 2.3859s, do: partition, nodes: [1, 5, 7, 3]}
  - {at: 2.5398s, do: crash, nodes: [2]}
  - {at: 2.736s, do: restart, nodes: [2], disk: kept}
  - {at: 4.1429s, do: partition, nodes: [6, 1, 4, 2]}
  - {at: 4.508925s, do: promote, spare: 1}
  - {at: 4.5817s, do: partition, nodes: [0, 2, 3, 4]}
  - {at: 5.2112s, do: partition, nodes: [6, 2, 5, 3]}
  - {at: 5.826675s, do: promote, spare: 6}
  - {at: 6.155775s, do: promote, spare: 0}
  - {at: 6.4243s, do: pause, nodes: [0, 2, 3, 4, 5, 6, 7]}
  - {at: 6.6279s, do: promote, spare: 6}
  - {at: 6.9166s, do: resume, nodes: [0, 2, 3, 4, 5, 6, 7]}
  - {at: 9.3024s, do: partition, nodes: [1, 3]}
  - {at: 9.4094s, do: link, a: 5, b: 0, pps: 166, loss: 0.01}
  - {at: 10.878s, do: heal}
  - {at: 10.878s, do: heal}
  - {at: 10.878s, do: heal}
  - {at: 10.878s, do: crash, nodes: [1]}
  - {at: 10.879s, do: restart, nodes: [1], disk: kept}
  - {at: 10.879s, do: crash, nodes: [1]}
  - {at: 10.88s, do: restart, nodes: [1], disk: kept}
  - {at: 10.881s, do: crash, nodes: [7]}
  - {at: 10.882s, do: heal}
  - {at: 16.882s, do: promote}
positions: [[0, 0], [875, 328], [-57, 163], [177, 282], [969, 384], [85, -458], [287, -454], [-2, 43]]
---
stand_in: false
faults:
- {at: 4.7559s, until: 5.0246s, do: failing_syncs, node: 1, every: 1}
- {at: 7.9749s, until: 10.878s, do: failing_writes, node: 1, every: 1}
- {at: 7.9749s, until: 10.878s, do: failing_syncs, node: 5, every: 10}
- {at: 7.9749s, until: 10.878s, do: failing_syncs, node: 0, every: 2}
- {at: 7.9749s, until: 10.878s, do: failing_syncs, node: 0, every: 10}
- {at: 7.9749s, until: 10.878s, do: full_disk, node: 1}
- {at: 7.9749s, until: 10.878s, do: full_disk, node: 1}
- {at: 7.9749s, until: 10.878s, do: full_disk, node: 7}
- {at: 7.9749s, until: 10.878s, do: failing_writes, node: 0, every: 2}
- {at: 9.3346s, do: export, node: 7, stick: 1}
- {at: 10.878s, do: import, node: 1, stick: 1}
- {at: 10.879s, do: import, node: 1, stick: 1}
- {at: 9.2928s, do: revoke, node: 7}
- {at: 10.881s, do: revoke, node: 7}
- {at: 8.508925s, do: retry_old, node: 0}
- {at: 12.508925s, do: retry_old, node: 0}
- {at: 9.826675s, do: retry_old, node: 0}
- {at: 13.826675s, do: retry_old, node: 0}
- {at: 10.155775s, do: retry_old, node: 0}
- {at: 14.155775s, do: retry_old, node: 0}
- {at: 10.6279s, do: retry_old, node: 0}
- {at: 14.6279s, do: retry_old, node: 0}
- {at: 14.878s, do: retry_old, node: 0}
- {at: 14.878s, do: retry_old, node: 0}
- {at: 14.878s, do: retry_old, node: 0}
- {at: 14.882s, do: retry_old, node: 0}
