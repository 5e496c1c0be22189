# The status blames the healthy tablet behind a starved relay

- State: open
- Kind: wrong
- Case: `status-names-the-tablet-behind-a-starved-relay`
- Found by: a tester (a model)
- Test: `test/open/remains/status-names-the-tablet-behind-a-starved-relay.py`

**How it shows.** A relay ran for 35% of each 0.6 s, and stayed current. In 20 looks of 20, only the tablet behind it was named. A starved post named a healthy tablet too.

**Cause.** That tablet gets less than its link carries, which its report takes for its own doing. A relay that does not lag reports no trouble.
