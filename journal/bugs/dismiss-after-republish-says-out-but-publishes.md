# `--dismiss` after `republish` reported success and did nothing
- State: fixed
- Kind: security
- Case: `operator/dismiss-after-republish-says-out-but-publishes`
- Found by: an independent tester (a model)
- Test: `TestADismissalTakesBackARulingToPublish` in `internal/protocol/ledger`

Any ruling to publish beat any other, so all 10 updates came when their holders returned.

Rulings now have a serial, and the highest counts. Of two with one serial, the one that publishes less wins. The command says that what is already in the stream stays. It cost nothing.
