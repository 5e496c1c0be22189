# Protobuf over TCP was left out
- State: fixed
- Kind: promise
- Case: `brokers/protobuf-over-tcp-is-left-out`
- Found by: a tester (a model)
- Test: `TestAFaultyFrameOfProtobufCostsOnlyItself`

**How it showed.** An SOS in protobuf was published from a datagram, and not from a stream.

**Cause.** The reader of streams knew only XML's framing.

**Fix.** A stream that begins as protobuf is cut by its lengths, and each message is converted as a datagram is.
