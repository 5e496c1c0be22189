"""A tablet that is part of a full cut loses its disk, and is over 5 s late a minute afterwards."""
from simulated import judge

judge("{seed: 1, nodes: 6, duration: 200s, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: max}],"
      " links: [[0,1,400], [0,2,400], [1,2,400], [1,3,50], [2,4,50], [3,5,50], [4,5,400]],"
      " events: [{at: 110s, do: restart, nodes: [3], disk: empty}]}")
