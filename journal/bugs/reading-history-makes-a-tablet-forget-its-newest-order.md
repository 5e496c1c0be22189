# Reading old orders made a tablet forget its newest
- State: fixed
- Kind: promise
- Case: crews2/reading-history-makes-a-tablet-forget-its-newest-order
- Found by: a tester (a model)
- Test: `TestReadingOldOrdersDoesNotPushTheNewestOutOfTheBook`

A cut-off tablet could not acknowledge an order that it had shown ahead of its log, once a program had read 1,100 old ones. The fix for late acknowledgements caused it: the book then kept orders by when they were read, and no longer by their place.

It now also keeps the 256 with the highest numbers. It cost nothing.
