# Eight or nine photos held up every order
- State: fixed
- Kind: hang
- Case: `record/nine-photos-hold-up-an-order`, `branches/eight-photos-hold-up-every-order`
- Found by: an independent tester (a model)
- Test: `TestLargeUpdatesEndInTimeAndStillLetOrdersThrough` in `internal/protocol/ledger/offers`

**How it showed.** Beside eight photos of 1 MiB, orders took up to 38 s. With a ninth that was urgent, an order was refused for a minute.

**Cause.** A begun update must end within 8,192 packets, so one of 1 MiB has a claim on an eighth of them, which passes everything. The room counted begun updates, eight at each priority, and not their claims.

**Fix.** It bounds their lengths. There are four pools, by priority and size, which together may claim three quarters of the packets. The count is deleted.

**The old test** used updates of 900 packets, which leave a little free. It now uses 1,024, in random mixes, with the same bounds on an update's spread and an order's wait.

**Cost.** Four photos of 1 MiB are under way at once, where eight were, and one urgent one. The rate is the same.
