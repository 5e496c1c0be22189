# A stick was imported on a small tablet, which shed what its reader had yet to read.
name: "campaign-3000762"
seed: 3000762
duration: 37.0499s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
  - {at: 28.2848s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 3.4703s, do: promote}
  - {at: 3.4703s, do: partition, nodes: [0, 1]}
  - {at: 3.7006s, do: partition, nodes: [0]}
  - {at: 3.7876s, do: heal}
  - {at: 8.537s, do: crash, nodes: [5]}
  - {at: 13.5508s, do: restart, nodes: [5], disk: empty}
  - {at: 17.7397s, do: pause, nodes: [4]}
  - {at: 18.3515s, do: crash, nodes: [0]}
  - {at: 20.8389s, do: crash, nodes: [3]}
  - {at: 20.8399s, do: restart, nodes: [3], disk: kept}
  - {at: 20.9292s, do: promote, spare: 4}
  - {at: 22.3255s, do: resume, nodes: [4]}
  - {at: 23.5069s, do: restart, nodes: [0], disk: kept}
  - {at: 23.5069s, do: crash, nodes: [5]}
  - {at: 23.5079s, do: restart, nodes: [5], disk: kept}
  - {at: 23.5079s, do: crash, nodes: [5]}
  - {at: 23.5089s, do: restart, nodes: [5], disk: kept}
  - {at: 23.5089s, do: crash, nodes: [1]}
  - {at: 23.5099s, do: restart, nodes: [1], disk: kept}
  - {at: 23.5099s, do: crash, nodes: [1]}
  - {at: 23.5109s, do: restart, nodes: [1], disk: kept}
  - {at: 23.5119s, do: crash, nodes: [3]}
  - {at: 23.5129s, do: restart, nodes: [3], disk: kept}
  - {at: 23.5139s, do: crash, nodes: [1]}
  - {at: 23.5149s, do: heal}
  - {at: 29.5149s, do: promote}
links: [[1, 3, 400], [0, 3, 400], [3, 5, 400], [3, 4, 400], [0, 2, 400], [4, 5, 400], [2, 4, 400], [2, 5, 400], [1, 5, 400], [1, 2, 400], [1, 4, 400]]
---
stand_in: false
segment_packets: 2048
quotas: {0: 2, 2: 2, 3: 2, 4: 3, 5: 2}
faults:
- {at: 13.1469s, until: 13.449s, do: full_disk, node: 4}
- {at: 21.6263s, do: export, node: 0, stick: 1}
- {at: 23.5069s, do: import, node: 5, stick: 1}
- {at: 23.5079s, do: import, node: 5, stick: 1}
- {at: 19.5432s, do: export, node: 3, stick: 1}
- {at: 23.5089s, do: import, node: 1, stick: 1}
- {at: 23.5099s, do: import, node: 1, stick: 1}
- {at: 11.6256s, do: export, node: 0, stick: 1}
- {at: 20.8389s, do: import, node: 3, stick: 1}
- {at: 23.5119s, do: import, node: 3, stick: 1}
- {at: 3.4713s, do: usurp, node: 1}
- {at: 3.4703s, do: revoke, node: 1}
- {at: 23.5139s, do: revoke, node: 1}
