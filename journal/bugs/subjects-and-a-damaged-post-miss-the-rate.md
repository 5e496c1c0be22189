# With subjects, small disks and a damaged post, a site gets 81% of its cut

- State: fixed
- Kind: promise
- Case: its test
- Found by: the campaign's seed 4611686018527392676, one of 4,500 new ones
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

The load is flat out with 600 subjects, and files at the post have been cut. The trial passes without subjects.

Seed 4611686018436525067 looks alike: subjects, small disks, and 69 to 78% at one tablet, on a tree of links of 80 packets/s. Loss plays no part. From 88 to 107 s, fetched parcels take up to 78 frames a second of that
tablet's only link, while the live stream waits. A reader of the state is then 5,000 packets behind, in history that its node has shed.
Of 3,140 packets ordered in 24 s, 852 go before the stream as pages do, and 292 as a reader's last second.

Seed 4611686018519389644 is the same fault, on a triangle of links of 80 that is flat out. A reader of the state joins at 87.7 s. From then until 100 s, parcels take about 50 frames a second of the post's link to its tablet.
The site gets 66% of its cut, and is 5.7 s late.

The damage played no part. In all three, a reader of the state fetches what its tablet has shed ahead of the stream, and the post slows for that tablet. [It now yields](../the-state-yields.md), and they get 91 to 94%.
