# `/metrics` failed for good once two revoked members shared a name
- State: fixed
- Kind: wrong
- Case: field/metrics-fail-for-good-after-a-revocation
- Found by: a tester (a model)
- Test: `TestMetricsOutlastTwoRevokedMembersOfOneName`

The healthy post answered 500, which raises a false alert and silences all those about tablets. Two rows had the same labels, and the registry then fails the whole scrape.

Links already had a guard of their own against that. It is now in the one function that adds every series. It cost nothing.
