# A damaged book of orders lost its acknowledgements at the next restart
- State: fixed
- Kind: wrong
- Case: its test
- Found by: the campaign
- Test: `TestARunningTabletSavesItsDeletedAcknowledgementsAgain` in `internal/lab/sim`

The ledger reads back its state files, and saves them again if they are damaged. The roll call did not, though `orders.state` is the only saved copy of a crew's acknowledgements. It now does, every 10 s.

Seed 92001795 led to this, and needed [a second file](acknowledgement-had-one-file.md) too: its node crashes 0.5 s after the damage.
