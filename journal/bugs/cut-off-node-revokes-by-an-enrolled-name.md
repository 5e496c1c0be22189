# At a node that has missed every call sign, `site revoke` can shut out the wrong tablet

- State: open
- Kind: security
- Case: what is left of `releases/revoking-a-call-sign-shuts-out-the-wrong-tablet`
- Found by: a developer (a model), as what a fix left
- Test: `test/open/remains/cut-off-node-revokes-by-an-enrolled-name.py`

**How it shows.** A tablet takes another's name as its call sign, and is stolen. The operator revokes that name at a node which has heard of no call sign. The honest tablet is shut out for good, and the stolen one stays in.

**Cause.** A node that is out of touch [refuses a plain name](revoking-a-call-sign-shuts-out-the-wrong-tablet.md) only if its state has some call sign.

**What a cure needs.** It would refuse a plain name whenever it is out of touch. Scripts that revoke a lost post by name would then need the brackets.
