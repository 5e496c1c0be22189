# The Python and JavaScript clients called a delivered order refused
- State: fixed
- Kind: wrong
- Case: api/clients-call-a-delivered-order-refused, api/python-client-gives-up-behind-nginx
- Found by: a tester (a model)
- Test: `TestOnlyANodesRefusalWithNoAttemptInDoubtIsARefusal`

Any answer with no `Retry-After` was a `Refusal`: a replaced post's `unknown`, a refusal after an unanswered attempt, and in Python a proxy's 502.

Each client now remembers whether any attempt may have been taken, and goes by the verdict. A proxy's 5xx, 408 and 429 are tried again, by readers too, and a 200 with no verdict is no acceptance. See [which failures are final](../which-failures-are-final.md).

Cost: a browser cannot tell a refused connection from a broken one, so there a later refusal is given as not known.
