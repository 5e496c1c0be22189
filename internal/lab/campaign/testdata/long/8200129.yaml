# A tablet that was 3 s behind jumped for a reader, and never caught up on its gap.
name: "campaign-8200129"
seed: 8200129
duration: 1m51.1352s
nodes: 14
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [100, 100]}
  - {at: 6.5435s, pps: 69, bytes: [1, 3000]}
  - {at: 16.3489s, pps: max, bytes: [2000, 20000]}
reports:
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [10, 3, 1]}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [12]}
events:
  - {at: 3.188275s, do: power_loss, nodes: [4]}
  - {at: 12.7531s, do: restart, nodes: [4], disk: kept}
  - {at: 16.0567s, do: crash, nodes: [0]}
  - {at: 20.5751s, do: pause, nodes: [0]}
  - {at: 21.09545s, do: promote, spare: 8}
  - {at: 21.622s, do: resume, nodes: [0]}
  - {at: 26.1342s, do: restart, nodes: [0], disk: kept}
  - {at: 26.1352s, do: heal}
positions: [[0, 0], [-59, 897], [136, -187], [3, 0], [-9, -991], [50, -1103], [-1076, 399], [711, 73], [1105, 485], [165, 746], [514, -1131], [767, 1149], [-389, 20], [-38, 499]]
---
stand_in: false
urgent_every: 50
retry_reports: 3
faults:
- {at: 18.17s, until: 23.8504s, do: crowded_disk, node: 1, free: 0.2}
- {at: 12.7531s, do: latest_reader, node: 4}
- {at: 6.7598s, do: cut_file, node: 0, free: 0.27984903940532035, places: [1.9993655195710311]}
- {at: 3.7836s, until: 15.3841s, do: failing_reads, node: 0, every: 2}
- {at: 25.09545s, do: retry_old, node: 0}
- {at: 29.09545s, do: retry_old, node: 0}
- {at: 30.1352s, do: retry_old, node: 0}
- {at: 34.1352s, do: retry_old, node: 0}
