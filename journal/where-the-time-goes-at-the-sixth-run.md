# Where the time goes at 6,000 real processes: the sixth run

## The question

[The fifth run](where-the-time-goes-at-the-fifth-run.md) carried 53% of its load, since the post slowed for tablets on one starved machine. The governor now slows only for links that are full, and a delivery costs less.
Do 6,000 real processes now carry the hour of [the valley that loses machines](../tools/phases/valley-6000-machines-lost.json)? If not, which rule holds the post back, and for whom?

One machine cannot answer that. It carries 800 processes, and the simulator has no machine that stalls 40 tablets and their radios together.
