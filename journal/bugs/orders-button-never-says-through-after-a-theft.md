# After a theft, the Orders button never said that an answer was through
- State: fixed
- Kind: wrong
- Case: `tablet/orders-button-never-says-through-after-a-theft`
- Found by: a tester
- Test: `TestAThiefsOrderSoundsAsWithdrawnThoughItWasAcknowledged` in `internal/api/livemap`

The button counted the 16 orders with the highest terms, and the thief's was always among them. No post would ever confirm that one. A withdrawn order is no longer acknowledged to the node, and terms order nothing.
