# Two disks were lost from a stranded branch that its third holder had shed, after a warning.
name: "campaign-216759"
seed: 216759
duration: 37.8282s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
  - {at: 2.6786s, pps: 300, bytes: [1024, 1024]}
  - {at: 7.4828s, pps: 0, bytes: [1024, 1024]}
  - {at: 11.0402s, pps: 30, bytes: [1024, 1024]}
events:
  - {at: 3.429s, do: partition, nodes: [1, 4, 3]}
  - {at: 5.425825s, do: promote, spare: 1}
  - {at: 7.1872s, do: power_loss, nodes: [0]}
  - {at: 9.7008s, do: partition, nodes: [0, 4, 2]}
  - {at: 10.292975s, do: promote, spare: 0}
  - {at: 12.0695s, do: heal}
  - {at: 13.7316s, do: power_loss, nodes: [0]}
  - {at: 14.0981s, do: restart, nodes: [0], disk: empty}
  - {at: 15.084s, do: partition, nodes: [1, 0, 2]}
  - {at: 15.0987s, do: crash, nodes: [0]}
  - {at: 15.0997s, do: restart, nodes: [0], disk: kept}
  - {at: 15.1703s, do: promote}
  - {at: 15.8366s, do: restart, nodes: [0], disk: empty}
  - {at: 16.3822s, do: power_loss, nodes: [0]}
  - {at: 16.5038s, do: promote, spare: 3}
  - {at: 16.6254s, do: restart, nodes: [0], disk: kept}
  - {at: 17.047975s, do: promote, spare: 1}
  - {at: 18.1852s, do: crash, nodes: [5]}
  - {at: 18.1987s, do: restart, nodes: [5], disk: empty}
  - {at: 20.7151s, do: promote}
  - {at: 22.9399s, do: heal}
  - {at: 27.1343s, do: crash, nodes: [0]}
  - {at: 27.1353s, do: restart, nodes: [0], disk: kept}
  - {at: 27.1353s, do: crash, nodes: [0]}
  - {at: 27.1363s, do: restart, nodes: [0], disk: kept}
  - {at: 27.1373s, do: crash, nodes: [0]}
  - {at: 27.1383s, do: restart, nodes: [0], disk: kept}
  - {at: 27.1393s, do: heal}
  - {at: 33.1393s, do: promote}
positions: [[0, 0], [-299, 607], [58, 433], [-761, -93], [-352, -295], [780, -630]]
---
stand_in: false
segment_packets: 128
quotas: {0: 6, 1: 6, 2: 3, 3: 6, 4: 2, 5: 6}
faults:
- {at: 13.3342s, until: 17.7024s, do: read_only_disk, node: 1}
- {at: 24.2669s, do: export, node: 1, stick: 1}
- {at: 27.1343s, do: import, node: 0, stick: 1}
- {at: 27.1353s, do: import, node: 0, stick: 1}
- {at: 897.5ms, do: export, node: 4, stick: 1}
- {at: 15.0987s, do: import, node: 0, stick: 1}
- {at: 27.1373s, do: import, node: 0, stick: 1}
- {at: 4.5549s, until: 15.0197s, do: frozen_reader, node: 0}
