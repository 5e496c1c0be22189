# A cluster's post refuses a publisher on another machine

- State: fixed
- Kind: promise
- Case: its test
- Found by: a run of 6,000 real processes
- Test: `TestAClustersPublisherReachesAPostOnAnotherMachine` in `test/system/paths`

The publisher named a host other than loopback, and had no token. The first post now gets one whenever its publisher is on another box.
