# A keyed retry that its tablet has forgotten can replace a newer report that is still queued
- State: open
- Kind: loss
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAForgottenRetryReplacesNoNewerReport` in `internal/protocol/uplink`, which skips while it shows

Position A is published, and its tablet loses its disk or sends 8,192 more reports. Out of reach, it queues B. A retry of A then looks new, and replaces B. The post finds that A is a repeat, so B is never published.

[The case of a restart](retry-after-the-upgrade-drops-a-newer-position.md) is fixed. Two ways to end the rest were weighed, and neither was built:

- No keyed report replaces another. A tablet that is out of reach would then fill its outbox with old positions, and send those first.
- The tablet keeps each replaced report until the post says that its successor was new. Until then it could not answer `replaced`.
