# Until it is revoked, a stolen tablet can hold up other crews' reports, and claim saves that it never made
- State: open
- Kind: security
- Case: N64
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

Until it is revoked, a stolen tablet can claim saves that it never made (fewer than three copies), hold up other crews' reports, SOS and receipts, and slow the stream. The first holds; holding up could be met by another way round.

At 89f110f the evidence was in security.md; promises.md.

It has no fix yet.
