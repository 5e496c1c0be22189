# Giving tablets more room stopped the post
- State: fixed
- Kind: hang
- Case: `core/larger-quota-stops-the-post`
- Found by: a tester (a model)
- Test: `TestATabletThatIsGivenMoreRoomStaysAWitness` in `internal/protocol/ledger`

**How it showed.** Five current tablets were restarted with a larger quota. The post refused orders until they had fetched all that they had ever shed.

**Cause.** A tablet that finds room wants its history back, and was then taken for an emptied disk, which must catch up before it is a witness.

**Fix.** It saves how far it had shed, and gaps below that do not keep it from being a witness.

**What it cost.** Nothing.
