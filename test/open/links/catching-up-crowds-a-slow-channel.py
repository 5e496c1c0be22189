"""A tablet returns with 6,300 packets to fetch over a channel of 86 frames/s that drops group frames. The others miss `rate`."""
from simulated import judge

judge("{seed: 1, duration: 920s, nodes: 9, load: [{pps: 8}], radio: {latency: 300us, jitter: 300us, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[900, 20000]]},"
      f" positions: {[[node, 0] for node in range(9)]}, cells: [{{nodes: {list(range(9))}, pps: 86, queue: 100, group: {{loss: 1}}}}],"
      " events: [{at: 10s, do: crash, nodes: [3]}, {at: 800s, do: restart, nodes: [3], disk: kept}]}")
