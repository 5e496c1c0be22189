"""A tablet returns with 3,100 packets to fetch over a channel of 86 frames/s. It takes half a minute too long, and the others miss `rate`."""
from simulated import judge

judge(f"{{seed: 1, duration: 520s, nodes: 9, load: [{{pps: 8}}], positions: {[[10 * node, 0] for node in range(9)]},"
      " radio: {latency: 300us, jitter: 300us, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[900, 20000]], channel: {pps: 86, queue: 100}},"
      " events: [{at: 10s, do: crash, nodes: [3]}, {at: 400s, do: restart, nodes: [3], disk: kept}]}")
