# Web apps, an OpenAPI file, and two clients

No web page could read or publish, and each program in another language had to work out reconnecting and branches from prose.

## Which pages may call

| option | result |
| --- | --- |
| Any origin, once the node has a token | Most tablets have none, so it helps few. |
| Allow `*` or patterns | On a post with no token, any site that the operator visits could send an order. |
| Allow credentials, so that `EventSource` can use the browser's password | A named page would get the operator's rights without knowing the token. |
| **Exact origins, and the page sends the token itself** | Chosen. Only the preflight passes without the token. The check of the host's name still comes first. |

## Holding the file to the server

Generating the server from the file would have meant rewriting its streams and budgets. So the file is kept by hand, and tests compare it in both directions:
routes and our own headers with the source, parameters with the list that a real node gives when it refuses an unknown one, and fields with the Go types.
Each route's answers from a post and a tablet must fit it too. Descriptions, the types of parameters, and codes that those requests do not provoke are unchecked.

## The clients

The JavaScript client uses `fetch`. An `EventSource` cannot send a token, and gives up at a 409 without showing its body, which is where a branch's `resume` is.
A branch is an event, since the client can go on by itself. A hole is an error, since going on would skip updates that the caller has not agreed to lose.

npm's `eventsource` 4.1.1 was tried on `?after=latest`. The tablet stopped before the first update and again after it, and one update was published each time that it was down.
The client got both, once, with no change to the server. Its fifth version needs Node 22, and was not tried.

One of eslint's dependencies ships a Go package, which `./...` would have picked up. So `go.mod` ignores `node_modules`.
