# A post takes a used key for new, once the part of the log that had it is lost on every disk
- State: open
- Kind: wrong
- Case: W24
- Found by: a reader (a model) of the manual's warnings
- Test: `TestAKeyWhoseUpdateIsLostEverywhereIsNotTakenForNew` in `internal/protocol/ledger`, which skips while it shows

**How it shows.** A post loses its disk, and the only other holder of some old updates comes back empty. A request that is repeated under its key is then published as new. A reader that had the first copy gets it twice.

**Cause.** Once every tablet has answered without that part, the post does by itself what `promote --forget-keys` does. That is a guess of "new".

**Not tried.** The post could go on answering `unknown` until the operator gives that flag. Every new key would be turned away meanwhile, on a site that has just lost its history, and `TestNewKeysAreTakenForGoodOnceAHoleIsGivenUp` asks for the opposite.
Tablets that shed a segment could keep its index of keys, which would make the case rarer.
