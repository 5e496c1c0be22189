# A topic that was made urgent waited eight times as long as its backlog
- State: fixed
- Kind: hang
- Case: `moved-alarm-waits-long-after-its-backlog`
- Found by: an independent tester (a model)
- Test: `TestATopicThatIsMadeUrgentWaitsForNoSteadyStream` in `test/system/bridges`

**How it showed.** A topic was made urgent behind 1 MB on a broker link of 50 KB/s, while a camera went on at 45 KB/s. Its old message came after 13 s, and its new one after 164 s.

**Cause.** It came with [taking the limit off the wait](long-backlog-swaps-a-moved-topic.md), which had hidden it. A session that is never quiet counted as read after eight answers, and here each came behind the whole backlog.

**Fix.** One answer is enough unless the broker's limit on unconfirmed messages is small, and then answers are quick. So the count also ends once answers have taken 10 s in all.

**Another option.** A message that bears a new subscription's identifier would be proof. But a filter that stays as it was keeps its identifier, and some brokers have none.

**Cost.** A broker with a small limit behind a very slow link gets fewer answers in which to give up an old message. That is [already open](restart-swaps-a-moved-topic.md).
