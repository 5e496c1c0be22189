# The map's notice did not say that an order might be among the unread updates
- State: fixed
- Kind: wrong
- Case: `map/missed-order-hidden-under-live`
- Found by: an independent tester (a model)
- Test: `TestWhatAHoleMayChangeIsFaded` in `internal/api/livemap`

A tablet came back behind 36,000 positions, on a link of 100 packets a second. An order from before them was not shown after 60 s. The bar said "Live", and the notice spoke only of features, so a crew would think that it had every order.

The notice now says that urgent updates may be missing, and the manual says to ask by voice.

The order comes no sooner: about six minutes in that case, when the history reaches it. The tablet does not hold it, and no node can ask for packets by urgency. That would take an index of urgent updates that the mesh carries, and was not tried.
