"""A link falls from a cable's rate to 40 packets/s under a stream of 19,000. The tablet behind it is still late a minute later."""
from simulated import judge

judge("{seed: 1, duration: 90s, nodes: 4, links: [[0, 1, 20000], [0, 2, 20000], [1, 2, 20000], [2, 3, 20000]], radio: {latency: 300us},"
      " load: [{at: 3s, pps: 19000}], events: [{at: 6s, do: link, a: 2, b: 3, pps: 40}]}")
