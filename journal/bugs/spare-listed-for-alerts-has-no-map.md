# A spare with a token could have no map
- State: fixed
- Kind: promise
- Case: `runbook/spare-listed-for-alerts-has-no-map`
- Found by: an independent tester (a model)
- Test: `TestTheMapGivesItsTokenAndOutlastsABusyNode` in `internal/api/livemap`

A spare needs a token for Prometheus to read it, and then asks for it on loopback too. The map could not give one, and exited with 401.

It now reads `$TIDECAST_TOKEN` and `--token-file`, and names them when it is refused. The package makes `/etc/default/tidecast-map` readable only by root, also in an upgrade.
