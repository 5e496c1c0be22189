# Any app could act as the crew through `cot-out`, though the node had a token
- State: fixed
- Kind: security
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestWithATokenCoTOutServesOnlyTheATAKThatHasItsPackage` in `cmd/tidecast`

**Cause.** Loopback is open to every app, and `cot-out` asked for nothing. Once it sent reports, a program with no token could read an order, acknowledge it and cancel an SOS.

**Fix.** With a token it serves only by TLS, and asks for a client certificate, which ATAK imports as a data package. The issuer's key is thrown away, so the package holds the only client.

**Cost.** One import on each such tablet. With no folder that it can write, a first start fails. OpenSSL connects with the package and Java reads its certificates, but no ATAK has imported it.
