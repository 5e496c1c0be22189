# A long order that both sides logged loses its acknowledgement
- State: fixed
- Kind: loss
- Case: `crews/long-order-on-both-sides-loses-its-acknowledgement`, `core1/acknowledgement-on-the-losing-side-is-never-confirmed`
- Found by: a tester (a model), on real processes
- Test: `TestOrdersOfAStrandedBranchKeepTheirCursorsAndAcknowledgements` in `internal/node`

A tablet matched an order with its retry by a hash that it left out for long orders.

The call and the book now go by the update's name. The post reads each order whole to learn that, which costs up to 1 MiB of reading.
