# What became of each bug that was known at 89f110f

Independent testers (models) found 251 failing cases, of which 5 are open. A reader (a model) listed 168 faults that the project's own pages and checks admitted, of which 104 are open.
Each link leads to the bug's entry, with its cause or its proof.

## The testers' cases

| Case | Kind | Outcome |
| --- | --- | --- |
| `api/clients-call-a-delivered-order-refused` | wrong | [Fixed](python-client-gives-up-behind-nginx.md): `TestOnlyANodesRefusalWithNoAttemptInDoubtIsARefusal`. |
| `api/clients-cannot-send-a-photo-over-a-slow-line` | promise | [Fixed](clients-cannot-send-a-photo-over-a-slow-line.md): `TestAPhotoGetsTheTimeThatASlowLineNeeds`. |
| `api/filtered-reader-skips-all-before-a-hole` | loss | [Fixed](filtered-reader-skips-all-before-a-hole.md): `TestOneReadersHoleIsNotGivenToTheNext`. |
| `api/filtered-subscriber-crosses-a-branch-unknowingly` | wrong | [Fixed](filtered-subscriber-crosses-a-branch-unknowingly.md): `TestAFilteredSubscriberStopsAtABranchThatItPrintedAndDidNotSave`. |
| `api/follow-loses-deleted-files-in-silence` | loss | [Fixed](follow-loses-deleted-files-in-silence.md): `TestFilesThatAreDeletedUnreadAreReportedByTheNextRun`. |
| `api/follow-never-learns-a-compressed-name` | loss | [Fixed](follow-never-learns-a-compressed-name.md): `TestANameIsLearntThoughItsFileIsCompressedAtOnce`. |
| `api/follow-never-starts-over-a-satellite` | hang | [Fixed](follow-never-starts-over-a-satellite.md): `TestASurveyWaitsForAPostThatIsFarAway`. |
| `api/follow-repeats-a-dated-backup` | wrong | [Fixed](follow-repeats-a-dated-backup.md): `TestADatedBackupIsNotPublished`. |
| `api/follow-repeats-a-preallocated-log` | wrong | [Fixed](follow-repeats-a-preallocated-log.md): `TestALoggerMayWriteIntoRoomThatItHasSetAside`. |
| `api/follow-repeats-a-table-on-its-way-back` | wrong | [Fixed](follow-repeats-a-table-on-its-way-back.md): `TestALogIsAlignedWithWhatWasPublished`. |
| `api/follow-repeats-an-alarm-after-a-quiet-day` | wrong | [Fixed](follow-repeats-an-alarm-after-a-quiet-day.md): `TestAQuietDayRepeatsNoAlarm`. |
| `api/follow-repeats-an-archived-file` | wrong | [Fixed](follow-repeats-an-archived-file.md): `TestACopyOfAnOldFileIsNotPublishedWheneverItComes`. |
| `api/follow-repeats-files-that-come-after-the-log` | wrong | [Fixed](follow-repeats-files-that-come-after-the-log.md): `TestACopyOfAnOldFileIsNotPublishedWheneverItComes`. |
| `api/follow-repeats-lines-beside-late-ones` | wrong | [Fixed](follow-repeats-lines-beside-late-ones.md): `TestLateLinesAreFoundFromAnEarlierPosition`. |
| `api/follow-runs-backwards-after-a-clock-is-set` | wrong | [Fixed](follow-runs-backwards-after-a-clock-is-set.md): `TestAClockThatIsSetBackDoesNotTurnTheFilesRound`. |
| `api/follow-skips-a-day-after-a-quiet-one` | loss | [Fixed](follow-skips-a-day-after-a-quiet-one.md): `TestANewFileWithTheInodeOfACopyIsRead`. |
| `api/follow-stopped-on-an-empty-log-warns-of-nothing` | loss | [Fixed](follow-stopped-on-an-empty-log-warns-of-nothing.md): `TestAStopOnAnEmptyLogHidesNoDeletedFile`. |
| `api/order-never-goes-when-spares-are-named` | promise | [Fixed](order-never-goes-when-spares-are-named.md): `TestADoorKeepsRoomForUrgentRequests`. |
| `api/pipe-repeats-thousands-after-a-power-cut` | wrong | [Fixed](pipe-repeats-thousands-after-a-power-cut.md): `TestAPowerCutRepeatsOneWriteToAPipeAtMost`. |
| `api/python-client-gives-up-behind-nginx` | wrong | [Fixed](python-client-gives-up-behind-nginx.md): `TestOnlyANodesRefusalWithNoAttemptInDoubtIsARefusal`. |
| `api/subject-reader-starts-over-after-a-restart` | promise | [Fixed](subject-reader-starts-over-after-a-restart.md): `TestAFilteredReaderHearsOfWhatItPassesOverAndOfNoBranchThatItNeverRead`. |
| `api/subscribe-never-turns-to-the-spare` | hang | [Fixed](subscribe-never-turns-to-the-spare.md): `TestAReaderTurnsFromAProxyWhoseNodeIsDown`. |
| `api/subscribe-skips-what-it-never-printed` | loss | [Fixed](subscribe-skips-what-it-never-printed.md): `TestWhatWasOnlyAboutToBePrintedIsNotSkippedOnTheOtherSideOfASplit`. |
| `api/two-gauges-with-one-host-name-lose-readings` | loss | [Fixed](two-gauges-with-one-host-name-lose-readings.md): `TestTwoStationsWithOneNameAndNoKeyEachPublishTheirLines`. |
| `api/windows-names-share-one-subject` | wrong | [Fixed](latin1-ids-share-one-subject.md): `TestASubjectIsNotMadeOfTextThatIsNotUTF8`. |
| `clients2/follow-drops-a-heading-with-two-dates` | loss | [Fixed](follow-drops-a-heading-with-two-dates.md): `TestAHeadingWithTwoDatesIsPublishedWithEachFile`. |
| `clients2/follow-forgets-what-the-earlier-release-published` | wrong | [Fixed](follow-forgets-what-the-earlier-release-published.md): `TestAPositionThatIsLostAfterAnUpgradeRepeatsNothing`. |
| `clients2/follow-repeats-a-copied-log-with-a-long-heading` | wrong | [Fixed](follow-repeats-a-copied-log-with-a-long-heading.md): `TestACopiedLogWithALongHeadingRepeatsNoReading`. |
| `clients2/follow-repeats-a-day-when-a-quiet-one-expires` | wrong | [Fixed](follow-repeats-a-day-when-a-quiet-one-expires.md): `TestADeletedQuietDayClaimsNoLaterFile`. |
| `clients2/follow-repeats-a-log-whose-folder-was-copied` | wrong | [**Open**](follow-repeats-a-log-whose-folder-was-copied.md): `test/open/clients2/follow-repeats-a-log-whose-folder-was-copied.py`. |
| `clients2/follow-repeats-all-since-an-older-position` | wrong | [Fixed](follow-repeats-all-since-an-older-position.md): `TestAnEarlierReleasesPositionThatIsPutBackRepeatsNothing`. |
| `clients2/follow-skips-a-day-like-a-deleted-one` | loss | [Fixed](follow-skips-a-day-like-a-deleted-one.md): `TestADayLikeADeletedOneIsPublished`. |
| `clients2/follow-swaps-files-that-count-upwards` | wrong | [Fixed](follow-swaps-files-that-count-upwards.md): `TestQuickRotationsThatCountUpwardsKeepTheirOrder`. |
| `clients2/follow-with-no-key-takes-another-subjects-position` | loss | [Fixed](follow-with-no-key-takes-another-subjects-position.md): `TestEachSubjectOfALogWithNoKeyHasItsOwnPosition`. |
| `clients2/new-station-skips-an-old-stations-lines` | loss | [Fixed](new-station-skips-an-old-stations-lines.md): `TestAnotherSubjectsLinesUnderTheEarlierDefaultAreNotThisLogs`. |
| `clients2/pipe-subscriber-falls-behind-on-a-slow-card` | promise | [No fix possible](pipe-subscriber-falls-behind-on-a-slow-card.md): `test/open/clients2/pipe-subscriber-falls-behind-on-a-slow-card.py`. |
| `clients2/subject-reader-stops-at-a-branch-it-never-read` | wrong | [Fixed](subject-reader-stops-at-a-branch-it-never-read.md): `TestACursorFileKeepsNoPlaceThatWasOnlyPassedOver`. |
| `clients2/subscriber-with-two-nodes-never-starts-on-a-long-line` | hang | [Fixed](subscriber-with-two-nodes-never-starts-on-a-long-line.md): `TestAReaderOfSeveralNodesHasItsWholeTimeToConnect`. |
| `connectors/cleared-topic-sounds-as-a-photo` | wrong | [Fixed](cleared-topic-sounds-as-a-photo.md): `TestAReadingIsShownHoweverLooseOrItsOldValueIsDoubted`. |
| `connectors/crew-is-never-told-that-its-sos-arrived` | promise | [Fixed](crew-is-never-told-that-its-sos-arrived.md): `TestACrewHearsOfArrivalThroughRestartsOfTheBridge`. |
| `connectors/ended-sos-of-a-busy-crew-stays-on-the-map` | wrong | [Fixed](ended-sos-of-a-busy-crew-stays-on-the-map.md): `TestACrewsThingIsDrawnOnceWhateverItsSubjects`. |
| `connectors/late-reading-deletes-a-boat-from-atak` | wrong | [Fixed](late-reading-deletes-a-boat-from-atak.md): `TestATopicsNextMessageEndsNoOrderAndNoMarker`. |
| `connectors/long-route-reaches-no-other-atak` | loss | [Fixed](long-route-reaches-no-other-atak.md): `TestALongRouteReachesTheOthersOrItsCrewIsTold`. |
| `connectors/lost-sos-is-said-to-have-arrived` | wrong | [Fixed](lost-sos-is-said-to-have-arrived.md): `TestACallThatTheNodeHasLostIsSentAgain`. |
| `connectors/marker-sent-to-one-crew-is-drawn-for-ever` | wrong | [Fixed](marker-sent-to-one-crew-is-drawn-for-ever.md): `TestACrewsThingIsDrawnOnceWhateverItsSubjects`. |
| `connectors/marker-that-becomes-an-area-stays-a-marker` | wrong | [Fixed](marker-that-becomes-an-area-stays-a-marker.md): `TestAMarkerIsDeletedBeforeItBecomesAnArea`. |
| `connectors/missed-orders-of-one-topic-never-reach-atak` | loss | [Fixed](missed-orders-of-one-topic-never-reach-atak.md): `TestATopicsNextMessageEndsNoOrderAndNoMarker`. |
| `connectors/missed-orders-reach-atak-backwards` | wrong | [Fixed](missed-orders-reach-atak-backwards.md): `TestMissedOrdersComeInOrderOrTheCrewIsTold`. |
| `connectors/newer-mosquitto-drops-readings-unnoticed` | loss | [Fixed](newer-mosquitto-drops-readings-unnoticed.md): `TestTheBridgeFindsOutABrokerThatKeepsNothingForAnAbsentSession`, `TestTheBridgeWarnsJustIfARestartedBrokerHasDiscardedReadings`. |
| `connectors/order-cannot-be-acknowledged-after-a-slow-hello` | promise | [Fixed](order-cannot-be-acknowledged-after-a-slow-hello.md): `TestAClientThatIsSlowToSayWhoItIsCanStillAcknowledge`. |
| `connectors/orders-read-together-are-not-acknowledged` | wrong | [Fixed](orders-read-together-are-not-acknowledged.md): `TestAReceiptCoversTheOrdersAboveItAndNoOthers`. |
| `connectors/removed-sos-keeps-its-alert-in-atak` | wrong | [Fixed](removed-sos-keeps-its-alert-in-atak.md): `TestEveryClientEndsWithWhatStands`. |
| `connectors/retried-order-shows-twice-in-atak` | wrong | [Fixed](retried-order-shows-twice-in-atak.md): `TestAnOrderThatIsRetriedAtTheNextPostComesOnce`. |
| `connectors/sos-from-atak-with-no-fix-is-never-placed` | wrong | [Fixed](sos-from-atak-with-no-fix-is-never-placed.md): `TestAnAlarmFromATAKWithNoFixFollowsItsCrew`. |
| `connectors/sos-heard-by-multicast-too-is-never-cleared` | wrong | [Fixed](sos-heard-by-multicast-too-is-never-cleared.md): `TestAnAlarmThatThePostHeardTooIsTheCrews`. |
| `connectors/team-message-holds-up-an-sos` | hang | [Fixed](team-message-holds-up-an-sos.md): `TestAMessageToATeamIsOneShortReport`. |
| `connectors/tracker-with-no-fix-vanishes-from-atak` | wrong | [Fixed](tracker-with-no-fix-vanishes-from-atak.md): `TestATopicsNextMessageEndsNoOrderAndNoMarker`. |
| `core1/acknowledgement-on-the-losing-side-is-never-confirmed` | wrong | [Fixed](long-order-on-both-sides-loses-its-acknowledgement.md): `TestOrdersOfAStrandedBranchKeepTheirCursorsAndAcknowledgements`. |
| `core1/alerts-and-a-long-value-make-the-post-write-for-ever` | promise | [Fixed](alerts-and-a-long-value-make-the-post-write-for-ever.md): `TestUrgentUpdatesKeepNoSweepFromPassingALongValue`, `TestAPostRestsThoughAValueFitsNoPage`. |
| `core1/amended-plan-makes-a-late-tablet-fetch-a-whole-map` | promise | [Fixed](amended-plan-makes-a-late-tablet-fetch-a-whole-map.md): `TestAReaderDoesNotGoThroughAllThatLiesBetweenTwoParts`. |
| `core1/file-changed-in-place-takes-minutes-to-read` | hang | [Fixed](file-changed-in-place-takes-minutes-to-read.md): `TestAReaderDoesNotGoThroughAllThatLiesBetweenTwoParts`. |
| `core1/hung-card-keeps-saved-reports-on-the-tablet` | hang | [Fixed](hung-card-keeps-saved-reports-on-the-tablet.md): `TestSavedReportsLeaveADiskThatHangs`. |
| `core1/loose-card-swallows-a-queued-sos` | loss | [Fixed](loose-card-swallows-a-queued-sos.md): `TestNothingIsWrittenWhereAFoldersDiskWas`. |
| `core1/lost-part-of-a-recovered-file-is-awaited-for-ever` | hang | [Fixed](lost-part-of-a-recovered-file-is-awaited-for-ever.md): `TestAPartThatNeverCameBackIsSaidToBeLostUntilItDoes`. |
| `core1/mended-number-leaves-a-crew-off-the-lists` | wrong | [Fixed](mended-number-leaves-a-crew-off-the-lists.md): `TestARevokedMemberGivesUpItsNumber`. |
| `core1/one-bad-packet-empties-the-posts-orders` | wrong | [Fixed](restarted-post-lists-no-orders.md): `TestARestartedPostFindsItsOrderBehindManyAlarms`, `TestThePostComesBackToAPacketThatItCouldNotRead`. |
| `core1/outbox-crawls-after-the-post-was-blocked` | promise | [Fixed](outbox-crawls-after-the-post-was-blocked.md): `TestAQuestionKeepsTheReportsBehindItAtThePost`. |
| `core1/page-says-a-file-reached-a-tablet-that-never-had-it` | wrong | [Fixed](page-says-a-file-reached-a-tablet-that-never-had-it.md): `TestAFileHasNotReachedATabletThatMayHaveSkippedIt`. |
| `core1/passing-read-errors-write-off-a-queued-sos` | wrong | [Fixed](passing-read-errors-write-off-a-queued-sos.md): `TestAReportIsSentHoweverLongItsFileCouldNotBeRead`. |
| `core1/photos-overrun-the-quota` | promise | [Fixed](photos-overrun-the-quota.md): `TestTheArchiveKeepsToItsShareOfAQuota`. |
| `core1/restarted-post-takes-subjects-past-the-limit` | wrong | [Fixed](restarted-post-takes-subjects-past-the-limit.md): `TestAPostThatIsStillReadingItsTableLetsLittleIn`. |
| `core1/restarted-tablet-queues-reports-that-lose-their-subjects` | wrong | [Fixed](restarted-tablet-queues-reports-that-lose-their-subjects.md): `TestANewPostCountsASendersShareFromTheState`, `TestARestartedSenderStillKnowsThatItsShareIsFull`. |
| `core1/retried-removal-deletes-a-later-file` | wrong | [Fixed](retried-removal-deletes-a-later-file.md): `TestARepeatedRemovalSparesALaterVersion`. |
| `core1/spares-wrong-clock-ends-every-closure` | wrong | [Fixed](spares-wrong-clock-ends-every-closure.md): `TestAStandInGoesOnFromThePostsTime`. |
| `crews/empty-update-is-listed-as-an-order` | wrong | [Fixed](empty-update-is-listed-as-an-order.md): `TestOrdersOfAStrandedBranchKeepTheirCursorsAndAcknowledgements`. |
| `crews/full-memory-card-takes-few-sos` | promise | [Fixed](full-memory-card-takes-few-sos.md): `TestAcceptedReportsGiveTheirRoomToAnSOS`. |
| `crews/late-acknowledgement-is-dropped-at-once` | loss | [Fixed](late-acknowledgement-is-dropped-at-once.md): `TestTheBookKeepsEveryAcknowledgementUntilThePostHasIt`. |
| `crews/long-order-on-both-sides-loses-its-acknowledgement` | loss | [Fixed](long-order-on-both-sides-loses-its-acknowledgement.md): `TestOrdersOfAStrandedBranchKeepTheirCursorsAndAcknowledgements`. |
| `crews/neighbour-with-a-full-disk-drops-an-sos` | loss | [Fixed](neighbour-with-a-full-disk-drops-an-sos.md): `TestANeighbourWithAFullDiskSavesAnSOSOnceItCan`. |
| `crews/older-order-hides-its-acknowledgement` | wrong | [Fixed](older-order-hides-its-acknowledgement.md): `TestTheAcknowledgementOfAnOldOrderIsConfirmedAndOutlastsARestart`. |
| `crews/one-unreadable-report-refuses-an-sos-at-every-start` | promise | [Fixed](one-unreadable-report-refuses-an-sos-at-every-start.md): `TestAnUnreadableFileRefusesNoSOS`. |
| `crews/order-read-in-the-state-cannot-be-acknowledged` | wrong | [Fixed](order-read-in-the-state-cannot-be-acknowledged.md): `TestWhatTheStateGaveCanBeAcknowledgedAfterAStopWithNoLogOrLink`. |
| `crews/orders-cursor-is-refused-after-a-split` | promise | [Fixed](orders-cursor-is-refused-after-a-split.md): `TestOrdersOfAStrandedBranchKeepTheirCursorsAndAcknowledgements`. |
| `crews/others-alarms-use-up-the-room-for-an-sos` | promise | [Fixed](others-alarms-use-up-the-room-for-an-sos.md): `TestAcknowledgementsTakeNoneOfTheRoomForAnSOS`. |
| `crews/polled-orders-list-everybody-as-missing` | wrong | [Fixed](polled-orders-list-everybody-as-missing.md): `TestEveryOrderThatIsPolledGetsItsTurn`. |
| `crews/post-without-old-history-holds-up-every-sos-of-a-boat` | hang | [Fixed](post-without-old-history-holds-up-every-sos-of-a-boat.md): `TestAnSOSPassesReportsThatStayInDoubt`. |
| `crews/recovered-reports-hold-up-an-outbox-for-minutes` | hang | [Fixed](recovered-reports-hold-up-an-outbox-for-minutes.md): `TestAQuestionFindsAWaitingReportThatARescueHasPublished`. |
| `crews/refused-report-is-published-after-a-restart` | wrong | [Fixed](refused-report-is-published-after-a-restart.md): `TestAReportIsRefusedOnlyIfNoRestartCanFindIt`. |
| `crews/restarted-post-lists-no-orders` | promise | [Fixed](restarted-post-lists-no-orders.md): `TestARestartedPostFindsItsOrderBehindManyAlarms`, `TestThePostComesBackToAPacketThatItCouldNotRead`. |
| `crews/retry-after-a-restart-drops-a-newer-position` | loss | [Fixed](retry-after-a-restart-drops-a-newer-position.md): `TestARestartOrARetryChangesNoFate`. |
| `crews/sos-behind-a-backlog-is-kept-by-no-neighbour` | loss | [Fixed](sos-behind-a-backlog-is-kept-by-no-neighbour.md): `TestNeighboursKeepAnSOSBehindAnyBacklog`. |
| `crews/stolen-posts-reports-on-a-subject-are-not-sent-again` | promise | [Fixed](stolen-posts-reports-on-a-subject-are-not-sent-again.md): `TestASenderTellsOfAThiefsPositionsThatItNoLongerHas`. |
| `crews/stopped-tablet-forgets-an-order-that-it-showed` | wrong | [Fixed](stopped-tablet-forgets-an-order-that-it-showed.md): `TestATabletThatIsFarBehindFetchesOrdersThatItForgotInACrash`, `TestWhatTheStateGaveCanBeAcknowledgedAfterAStopWithNoLogOrLink`. |
| `crews2/kept-sos-waits-30-s-if-its-tablet-had-restarted` | promise | [Fixed](kept-sos-waits-30-s-if-its-tablet-had-restarted.md): `TestAKeptSOSDoesNotWaitForAReportThatIsPublished`. |
| `crews2/new-post-calls-an-acknowledged-crew-missing` | wrong | [Fixed](new-post-calls-an-acknowledged-crew-missing.md): `TestANewPostsListIsNotCompleteWhileTheSheetsAreOutOfReach`. |
| `crews2/old-folder-enrolled-again-publishes-the-thiefs-reports` | security | [Fixed](old-folder-enrolled-again-publishes-the-thiefs-reports.md): `TestAMemberSendsNothingFromAnEarlierReleasesFolderOfAnother`, `TestAMemberKeepsItsOwnReportsInAFolderThatItCouldNotMark`. |
| `crews2/reading-history-makes-a-tablet-forget-its-newest-order` | promise | [Fixed](reading-history-makes-a-tablet-forget-its-newest-order.md): `TestReadingOldOrdersDoesNotPushTheNewestOutOfTheBook`. |
| `crews2/restarted-tablet-counts-markers-that-it-has-cleared` | wrong | [Fixed](restarted-tablet-counts-markers-that-it-has-cleared.md): `TestARestartedSenderCountsOnlyTheNewestValueOfEachSubject`. |
| `crews2/retry-after-the-upgrade-drops-a-newer-position` | loss | [Fixed](retry-after-the-upgrade-drops-a-newer-position.md): `TestAForgottenRetryReplacesNoNewerReport`. |
| `crews2/stand-ins-confirmed-acknowledgement-is-saved-nowhere-else` | wrong | [Fixed](stand-ins-confirmed-acknowledgement-is-saved-nowhere-else.md): `TestAStandInsOwnAcknowledgementsAreConfirmedOnceTheyAreInSheets`. |
| `crews2/tablet-upgraded-on-a-full-card-cannot-acknowledge` | promise | [Fixed](tablet-upgraded-on-a-full-card-cannot-acknowledge.md): `TestABallastThatFoundNoRoomBorrowsOnlyPartOfAnother`. |
| `crews2/upgraded-acknowledgement-of-an-sos-is-confirmed-and-not-listed` | wrong | [Fixed](upgraded-acknowledgement-of-an-sos-is-confirmed-and-not-listed.md): `TestAnAcknowledgementThatNamesAReportByItsPlaceIsListed`. |
| `disks/killed-cot-out-loses-an-sos` | loss | [Fixed](killed-cot-out-loses-an-sos.md): `TestACallIsOnDiskAsSoonAsItIsRead`. |
| `disks/new-token-throws-away-a-saved-sos` | loss | [Fixed](new-token-throws-away-a-saved-sos.md): `TestACallIsSentOnceWhateverErrorTheNodeGives`. |
| `disks/node-restart-makes-cot-out-send-an-sos-twice` | wrong | [Fixed](node-restart-makes-cot-out-send-an-sos-twice.md): `TestACallIsSentOnceWhateverErrorTheNodeGives`. |
| `disks/old-all-clear-outlives-a-later-sos` | wrong | [Fixed](old-all-clear-outlives-a-later-sos.md): `TestTheSendersClockOrdersTwoReportsThatNothingElseDoes`. |
| `disks/one-bad-packet-hides-the-orders-after-it` | loss | [Fixed](one-bad-packet-hides-the-orders-after-it.md): `TestABadPacketOnTheOnlyHolderCostsTheSiteOnlyItself`. |
| `disks/one-bad-packet-keeps-its-neighbours-from-the-site` | loss | [Fixed](one-bad-packet-keeps-its-neighbours-from-the-site.md): `TestABadPacketOnTheOnlyHolderCostsTheSiteOnlyItself`. |
| `disks/overlay-in-memory-loses-accepted-updates` | loss | [Fixed](overlay-in-memory-loses-accepted-updates.md): `TestMemoryIsSeenThroughOverlaysAndImages`. |
| `disks/plain-split-gives-one-number-to-two-orders` | wrong | [Fixed](plain-split-gives-one-number-to-two-orders.md): `TestNoSplitHasAPostOnEachSide`. |
| `disks/power-cut-and-one-bad-packet-lose-a-branchs-batch` | loss | [Fixed](power-cut-and-one-bad-packet-lose-a-branchs-batch.md): `TestDigestsAreAsDurableAsTheirPackets`. |
| `disks/racing-requests-leave-updates-out-for-good` | promise | [Fixed](racing-requests-leave-updates-out-for-good.md): `TestAGapThatNothingCouldExplainIsNeverBelieved`. |
| `disks/read-only-card-throws-away-a-saved-sos` | loss | [Fixed](read-only-card-throws-away-a-saved-sos.md): `TestACallIsSentOnceWhateverErrorTheNodeGives`. |
| `disks/slow-spare-leaves-a-segment-on-one-disk` | loss | [Fixed](slow-spare-leaves-a-segment-on-one-disk.md): `TestFullTabletsKeepEverySecondCopyAndTheSiteGoesOn`, `TestNoWaitLeavesOneCopyWhereTheSiteHasRoomForTwo`. |
| `disks/stalled-spare-leaves-a-segment-on-one-disk` | loss | [Fixed](stalled-spare-leaves-a-segment-on-one-disk.md): `TestThePostRefusesBeforeFullDisksLeaveOneCopyAndGoesOnWithTheSpare`, `TestNoWaitLeavesOneCopyWhereTheSiteHasRoomForTwo`. |
| `disks/tablet-sheds-the-last-copy-of-orders-beside-a-bad-packet` | loss | [Fixed](tablet-sheds-the-last-copy-of-orders-beside-a-bad-packet.md): `TestATabletShedsNoLastCopyBesideABadPacket`. |
| `disks2/lost-packet-in-the-last-block-stops-the-post` | hang | [Fixed](lost-packet-in-the-last-block-stops-the-post.md): `TestAPostResumesThoughAPacketOfItsLastBlockIsLostEverywhere`. |
| `disks2/one-dead-tablet-stops-a-site-of-small-disks` | hang | [**Open**](one-dead-tablet-stops-a-site-of-small-disks.md): `TestThePostNamesTheDeadTabletThatFullDisksWaitForAndGoesOnOnceItIsRevoked`. |
| `disks2/slow-cards-miss-the-delay` | promise | [Fixed](slow-cards-miss-the-delay.md): `TestPacketsDoNotWaitForWhatGoesWithThemAndTheirSyncWaitsForBoth`, `TestAStartListsAgainWhatACrashLeftUnmarkedAndWithoutDigests`. |
| `disks2/spare-that-once-stood-in-counts-for-nothing` | loss | [Fixed](spare-that-once-stood-in-counts-for-nothing.md): `TestASpareThatOnceStoodInStillCountsAsRoom`. |
| `disks2/stand-in-sets-the-time-back` | wrong | [Fixed](stand-in-sets-the-time-back.md): `TestAPacketThatWaitedForItsMarkSetsNoStandInsTimeBack`. |
| `field/half-revoked-tablet-is-on-no-list` | wrong | [Fixed](half-revoked-tablet-is-on-no-list.md): `TestARevocationGoesThroughOneNodeThatItDoesNotRevokeOrIsNotBegun`. |
| `field/metrics-fail-for-good-after-a-revocation` | wrong | [Fixed](metrics-fail-for-good-after-a-revocation.md): `TestMetricsOutlastTwoRevokedMembersOfOneName`. |
| `field/plan-is-too-thin-for-updates-of-several-lines` | wrong | [Fixed](plan-is-too-thin-for-updates-of-several-lines.md): `TestAFeedsUpdateMayHaveSeveralLines`. |
| `field/record-loses-rows-in-a-spreadsheet` | wrong | [Fixed](record-loses-rows-in-a-spreadsheet.md): `TestQuotesAndFormulasStayTextInTheRecord`. |
| `field/sim-calls-an-endless-pause-zero` | wrong | [Fixed](sim-calls-an-endless-pause-zero.md): `TestAPauseThatOutlastsTheLoadIsCounted`. |
| `history/cut-off-tablet-gives-an-old-state-as-exact` | wrong | [Fixed](cut-off-tablet-gives-an-old-state.md): `TestACutOffTabletReadsPastDamageAndSaysPartialUntilThatIsMended`. |
| `history/dead-disk-takes-back-an-acknowledgement` | wrong | [Fixed](post-forgets-an-acknowledgement.md): `TestTheAcknowledgementOfAnOldOrderIsConfirmedAndOutlastsARestart`, `TestTrialsThatOnceBrokeAPromise`. |
| `history/failing-reads-publish-a-retried-report-twice` | wrong | [Fixed](failing-reads-publish-a-retried-report-twice.md): `TestTrialsThatOnceBrokeAPromise`. |
| `history/old-post-ends-a-patient-publisher` | promise | [Fixed](old-post-ends-a-patient-publisher.md): `TestAPostThatKnowsOfNoRivalNeverCallsItsUpdatesUnpublished`. |
| `history/rerun-at-the-losing-post-brings-back-old-readings` | wrong | [Fixed](rerun-at-the-losing-post-brings-back-old-readings.md): `TestARerunAtAPostThatOnceHeldTheBranchKeepsItsOrder`. |
| `history/retried-report-lets-others-overtake` | wrong | [Fixed](retried-report-lets-others-overtake.md): `TestARetryThatIsInTheLogVouchesForNoReportBeforeIt`. |
| `history/returning-relay-publishes-an-old-sos-again` | wrong | [Fixed](returning-relay-publishes-an-old-sos-again.md): `TestAReportIsNewOnlyIfNoHoleCanHideIt`. |
| `names2/late-update-is-superseded-by-an-older-value` | wrong | [Fixed](late-update-is-superseded-by-an-older-value.md): `TestALateUpdateReplacesWhatCameBeforeItsPublisherWentOn`. |
| `names2/long-branch-undoes-a-files-removal` | wrong | [Fixed](long-branch-undoes-a-files-removal.md): `TestAFilesRemovalStaysBehindAManifestThatWasLeftOut`. |
| `names2/one-bad-packet-keeps-a-branchs-orders-out` | hang | [Fixed](one-bad-packet-keeps-a-branchs-orders-out.md): `TestAHoleAtThePostNeitherHoldsABranchBackNorLetsItReplaceWhatIsNewer`. |
| `names2/recovered-file-crosses-a-slow-link-twice` | promise | [Fixed](recovered-file-crosses-a-slow-link-twice.md): `TestAFileThatComesSlowerThanThePaceIsFetchedOnce`. |
| `names2/recovered-file-is-listed-before-its-parts` | wrong | [Fixed](recovered-file-is-listed-before-its-parts.md): `TestAManifestWaitsForPartsWhoseHolderLeftBetweenTheReadings`. |
| `names2/report-changes-its-name-across-the-upgrade` | wrong | [**Open**](report-changes-its-name-across-the-upgrade.md): `test/open/names2/report-changes-its-name-across-the-upgrade.py`. |
| `names2/retry-lets-an-older-stranded-value-beat-the-newest` | wrong | [Fixed](retry-lets-an-older-stranded-value-beat-the-newest.md): `TestARetryGivesItsSubjectBackOnceItsFirstCopyIsKnown`, `TestEachSubjectEndsAtTheUpdateThatWasFirstAcceptedLast`. |
| `names2/small-file-never-comes-back-to-a-fairly-full-post` | hang | [Fixed](small-file-never-comes-back-to-a-fairly-full-post.md): `TestOnlySmallFilesComeBackToAFairlyFullPost`. |
| `operator1/dismissed-lines-can-never-be-published-again` | wrong | [Fixed](dismissed-lines-can-never-be-published-again.md): `TestARerunBringsDismissedUpdatesAsLateOnes`. |
| `operator1/enabled-service-spoils-the-first-start` | hang | [Fixed](enabled-service-spoils-the-first-start.md): `TestAPostGetsItsKeysOnlyAfterTheSitesFirstStart`. |
| `operator1/final-record-lacks-what-a-boat-accepted` | loss | [Fixed](hand-back-forgets-the-unanswered-tablets.md): `TestTheSuccessorOfAPromotedPostListsThoseThatItWentWithout`, `TestNoSplitHasAPostOnEachSide`. |
| `operator1/hand-back-forgets-the-unanswered-tablets` | loss | [Fixed](hand-back-forgets-the-unanswered-tablets.md): `TestTheSuccessorOfAPromotedPostListsThoseThatItWentWithout`, `TestNoSplitHasAPostOnEachSide`. |
| `operator1/returning-post-deposes-its-stand-in-and-refuses` | hang | [Fixed](stand-in-ignores-late-tablets.md): `TestARunningSpareTakesARosterThatIsCopiedIntoItsFolder`, `TestAPostWithAnOldRosterLeavesTheRoleWithItsStandIn`. |
| `operator1/second-export-hides-the-sticks-updates` | wrong | [Fixed](second-export-hides-the-sticks-updates.md): `TestAStickWithBothSidesOfASplitGivesBoth`. |
| `operator1/site-upgrade-freezes-subjects` | wrong | [Fixed](site-upgrade-freezes-subjects.md): `TestARepublishedUpdateYieldsToAnyNewerOne`. |
| `operator1/tablet-revoked-while-away-is-never-told` | wrong | [Fixed](revoked-spare-blocks-the-publishers.md): `TestASpareThatWasRevokedWhileAwayIsToldWhenItCalls`, `TestANodeThatAnotherListsAsRevokedIsNeverChosen`. |
| `operator1/tablet-upgraded-on-a-full-disk-refuses-an-sos` | promise | [Fixed](tablet-upgraded-on-a-full-disk-refuses-an-sos.md): `TestAnSOSThatCannotBeSavedLeavesFromMemory`. |
| `order2/chmod-makes-a-post-wait-for-no-spare` | hang | [Fixed](chmod-makes-a-post-wait-for-no-spare.md): `TestAChmodCostsAPostWithNoSpareNothing`. |
| `order2/post-waits-for-a-revoked-stand-in` | hang | [Fixed](post-waits-for-a-revoked-stand-in.md): `TestAPostTakesOverFromAStandInThatIsRevoked`. |
| `order2/posts-first-card-uses-numbers-again` | wrong | [Fixed](posts-first-card-uses-numbers-again.md): `TestEmptiedTabletsDoNotClearAPostsFirstDisk`. |
| `order2/returning-spare-never-relieves-a-failing-post` | hang | [Fixed](returning-spare-never-relieves-a-failing-post.md): `TestASpareThatWasAwayRelievesAFailingPostOnceEveryMemberHasAnswered`. |
| `order2/spare-restored-by-checksum-uses-numbers-again` | wrong | [Fixed](spare-restored-by-checksum-uses-numbers-again.md): `TestASpareThatIsPutBackFromAnImageDoesNotTakeOverBesideItsPost`. |
| `order2/spare-with-a-dead-card-stops-the-post` | hang | [Fixed](spare-with-a-dead-card-stops-the-post.md): `TestAPostThatNoSpareCanReplaceGoesOnWithAnyTwoTablets`. |
| `order2/unfinished-takeover-stops-post-and-spare` | hang | [Fixed](unfinished-takeover-stops-post-and-spare.md): `TestATakeoverThatLosesThePanelGoesOnFromThePostsOwnLog`. |
| `order2/upgraded-post-trusts-an-emptied-spare` | wrong | [Fixed](upgraded-post-trusts-an-emptied-spare.md): `TestAPostGoesByThePanelThatAnEarlierReleaseSaved`. |
| `public/ataks-circle-is-drawn-as-a-dot` | wrong | [Fixed](ataks-circle-is-drawn-as-a-dot.md): `TestEachOfATAKsShapesCoversItsGround`. |
| `public/converted-base-map-is-blank` | promise | [Fixed](converted-base-map-is-blank.md): `TestABaseMapIsDrawnWhereverItListsItsLayers`. |
| `public/one-nan-freezes-a-gauge-on-the-map` | wrong | [Fixed](one-nan-freezes-a-gauge-on-the-map.md): `TestAReadingIsShownHoweverLooseOrItsOldValueIsDoubted`. |
| `public/tail-of-an-empty-file-has-a-broken-range` | promise | [Fixed](tail-of-an-empty-file-has-a-broken-range.md): `TestFilesOverHTTP`. |
| `public/team-message-sounds-once-for-each-member` | wrong | [Fixed](team-message-sounds-once-for-each-member.md): `TestNoCrewAndNoChatPushesAnOrderOrACallOutOfThePanel`. |
| `public/trackers-next-position-wipes-its-alarm` | wrong | [Fixed](trackers-next-position-wipes-its-alarm.md): `TestATrackersNextPositionLeavesItsAlarmStanding`. |
| `radio/crowd-never-takes-a-faster-way-in` | promise | [Fixed](crowd-never-takes-a-faster-way-in.md): `TestATabletOnAFullChannelBidsOnlyForAnotherWayIn`, `TestALagThatACrowdHidesMakesNoLinkDear`. |
| `radio/firewall-is-blamed-on-full-links` | wrong | [Fixed](firewall-is-blamed-on-full-links.md): `TestANodeThatIsAnsweredAndGetsNoLinkSaysSo`. |
| `record1/failing-reads-give-an-empty-list-of-acknowledgements` | wrong | [Fixed](failing-reads-give-an-empty-list-of-acknowledgements.md): `TestANodeThatCannotReadItsBookListsNothingAsAFact`. |
| `record1/failing-syncs-keep-a-relay-from-starting` | promise | [Fixed](failing-syncs-keep-a-relay-from-starting.md): `TestARelayStartsThoughItsSyncsFailAndIsNoCopyUntilTheyWork`. |
| `record1/hand-back-stops-the-site-for-seconds` | promise | [**Open**](hand-back-stops-the-site-for-seconds.md): `test/open/record1/hand-back-stops-the-site-for-seconds.py`. |
| `record1/hung-card-freezes-a-relay-after-a-minute` | hang | [Fixed](hung-card-freezes-a-relay-after-a-minute.md): `TestADiskThatHangsHoldsUpOneReadAndAFrozenOneIsStillRead`. |
| `record1/losing-side-calls-itself-current` | wrong | [Fixed](losing-side-calls-itself-current.md): `TestTheLosingSideOfASplitDoesNotCallItselfCurrent`. |
| `record1/lost-report-sent-again-lets-others-overtake` | wrong | [Fixed](retried-report-lets-others-overtake.md): `TestARetryThatIsInTheLogVouchesForNoReportBeforeIt`. |
| `record1/retried-report-comes-twice-at-a-post-without-history` | wrong | [Fixed](retried-report-comes-twice-at-a-post-without-history.md): `TestARestartOrARetryChangesNoFate`, `TestTheRetryOfALostReportClaimsNotToBeNew`. |
| `record1/slow-card-stops-the-site-beside-a-spare` | promise | [Fixed](slow-card-stops-the-site-beside-a-spare.md): `TestASpareStandsInWhileThePostsDiskTakesSecondsOverEachWrite`, `TestAPostWithASlowDiskAndNoSpareBlamesTheDisk`. |
| `record1/slow-tablet-forgets-what-it-delivered` | wrong | [Fixed](slow-tablet-forgets-what-it-delivered.md): `TestANewTermTakesBackNothingThatWasDelivered`. |
| `record1/spares-clock-empties-the-state` | wrong | [Fixed](spares-wrong-clock-ends-every-closure.md): `TestAStandInGoesOnFromThePostsTime`. |
| `record2/leap-of-the-pace-stops-the-site-for-a-returning-tablet` | promise | [Fixed](leap-of-the-pace-stops-the-site-for-a-returning-tablet.md): `TestALeapOfThePaceDoesNotMakeALongLagLookCurrent`, `TestATabletThatThePostWaitedForLeavesTheWindowOnlyWithACeiling`. |
| `record2/map-starves-a-slow-tablets-reader` | promise | [Fixed](map-starves-a-slow-tablets-reader.md): `TestAReaderOfHistoryHasItsShareOfALinkThatIsSlowerThanTheStream`. |
| `record2/reader-beside-a-map-never-catches-up` | promise | [Fixed](reader-beside-a-map-never-catches-up.md): `TestOnlyAReaderThatGivesWayAndIsSlowerThanTheStreamIsOutrun`. |
| `record2/relays-map-starves-the-tablet-behind-it` | promise | [**Open**](relays-map-starves-the-tablet-behind-it.md): `test/open/record2/relays-map-starves-the-tablet-behind-it.py`. |
| `screens2/acknowledged-beacon-sounds-again-when-its-report-lags` | wrong | [Fixed](acknowledged-beacon-sounds-again-when-its-report-lags.md): `TestABeaconsRepeatIsItsCrewsOnlyWhileThatCallStandsAndIsFresh`. |
| `screens2/crew-takes-down-a-trackers-alarm` | wrong | [Fixed](crew-takes-down-a-trackers-alarm.md): `TestACrewThatPassesOnAnothersAlarmCannotEndIt`. |
| `screens2/moving-units-are-deleted-and-drawn-again` | wrong | [Fixed](moving-units-are-deleted-and-drawn-again.md): `TestAUnitMovesWithoutADeletionThoughTheStateIsAhead`, `TestAUnitStaysUntilTheMapHasReadItsMoveOrPassedOverThat`. |
| `screens2/removal-of-an-old-alarm-takes-a-trackers-new-one` | wrong | [Fixed](removal-of-an-old-alarm-takes-a-trackers-new-one.md): `TestARemovalSparesWhatIsNewerThanTheValueThatItIsMeantFor`, `TestACancellationSaysWhichValueItIsMeantFor`. |
| `screens2/removed-alarm-is-drawn-again-at-the-next-position` | wrong | [Fixed](removed-alarm-is-drawn-again-at-the-next-position.md): `TestARemovedAlarmDoesNotComeBackWithItsTracker`. |
| `screens2/removed-marker-stays-in-atak` | wrong | [Fixed](removed-marker-stays-in-atak.md): `TestRemovingACrewsMarkerEndsEachSendingOfIt`. |
| `screens2/second-urgent-removal-is-acknowledged-unseen` | wrong | [Fixed](second-urgent-removal-is-acknowledged-unseen.md): `TestEachUrgentRemovalOfARoutineValueSounds`. |
| `screens2/sos-sent-again-after-its-removal-sounds-nowhere` | promise | [Fixed](sos-sent-again-after-its-removal-sounds-nowhere.md): `TestAnSOSThatIsSentAgainAfterItsRemovalIsUrgent`. |
| `screens2/unit-with-no-fix-leaves-the-map` | wrong | [Fixed](unit-with-no-fix-leaves-the-map.md): `TestAUnitIsDrawnThoughAnotherSubjectGivesItNoFix`, `TestAUnitStaysThoughAnotherSubjectGivesItNoFix`. |
| `screens2/upgrade-repeats-an-sos-and-never-ends-it` | wrong | [Fixed](upgrade-repeats-an-sos-and-never-ends-it.md): `TestAnSOSThatAnEarlierReleaseSavedEndsWithItsCall`, `TestAReportOnASubjectKeepsItsChatLineWhenAnUpgradeNamesIt`. |
| `splits/retry-on-the-losing-side-supersedes-a-newer-value` | wrong | [Fixed](retry-on-the-losing-side-supersedes-a-newer-value.md): `TestARetryOnTheLosingSideSupersedesNothing`. |
| `state/cut-off-tablet-gives-an-old-state` | wrong | [Fixed](cut-off-tablet-gives-an-old-state.md): `TestACutOffTabletReadsPastDamageAndSaysPartialUntilThatIsMended`. |
| `state/empty-partial-state-fills-every-disk` | hang | [Fixed](empty-partial-state-fills-every-disk.md): `TestAPostRestsThoughItsTableIsEmptyAndPartial`. |
| `state/file-freezes-the-state-of-a-slow-tablet` | hang | [Fixed](file-freezes-the-state-of-a-slow-tablet.md): `TestASlowTabletsStateDoesNotWaitForAFile`. |
| `state/file-that-grows-is-put-cut-short` | wrong | [Fixed](file-that-grows-is-put-cut-short.md): `TestAFileThatGrowsDuringItsPutIsNotPut`. |
| `state/keyed-put-does-not-mend-a-file` | wrong | [Fixed](keyed-put-does-not-mend-a-file.md): `TestAKeyedPutThatCannotMendItsFileSaysSo`. |
| `state/late-update-replaces-a-newer-one` | wrong | [Fixed](late-update-replaces-a-newer-one.md): `TestABranchReplacesOnlyWhatIsOlder`. |
| `state/latin1-ids-share-one-subject` | wrong | [Fixed](latin1-ids-share-one-subject.md): `TestASubjectIsNotMadeOfTextThatIsNotUTF8`. |
| `state/mended-hole-never-reaches-the-state` | wrong | [Fixed](mended-hole-never-reaches-the-state.md): `TestEveryMendReachesTheTabletsOfAQuietSite`, `TestATabletLooksAgainForEachOfItsHoles`. |
| `state/new-tablet-needs-all-history-after-a-split` | promise | [Fixed](new-tablet-needs-all-history-after-a-split.md): `TestARecoveredUpdateSendsNoNewTabletBackToItsFork`. |
| `state/ninth-put-gives-up` | promise | [Fixed](ninth-put-gives-up.md): `TestAPutsPatienceIsForTimeWithNoWorkingPost`. |
| `state/partial-list-says-there-are-no-files` | wrong | [Fixed](partial-list-says-there-are-no-files.md): `TestAPartialStateDeniesNoFile`. |
| `state/put-never-gives-up` | hang | [Fixed](ninth-put-gives-up.md): `TestAPutsPatienceIsForTimeWithNoWorkingPost`. |
| `state/recovered-file-is-never-readable` | hang | [Fixed](recovered-file-is-never-readable.md): `TestAPartThatABranchSentAgainIsRecovered`. |
| `state/recovered-file-starves-the-stream` | promise | [Fixed](recovered-file-starves-the-stream.md): `TestALongBranchsFilesComeLastAndLeaveTheStreamItsRoom`. |
| `state/rerun-leaves-an-old-value-in-the-state` | wrong | [Fixed](rerun-leaves-an-old-value-in-the-state.md): `TestABranchReplacesOnlyWhatIsOlder`. |
| `state/rerun-with-subjects-is-accepted-and-dropped` | wrong | [Fixed](rerun-with-subjects-is-accepted-and-dropped.md): `TestARerunWithOrWithoutSubjectsIsRefusedUnlessItMayLoseThem`. |
| `state/retry-across-a-split-restores-an-old-file` | wrong | [Fixed](retry-across-a-split-restores-an-old-file.md): `TestABranchReplacesOnlyWhatIsOlder`. |
| `state/small-files-fill-the-posts-disk` | promise | [Fixed](small-files-fill-the-posts-disk.md): `TestWithNoRoomOnlyAFileThatThePostHasIsPut`. |
| `state/state-stays-partial-after-a-stick` | wrong | [Fixed](state-stays-partial-after-a-stick.md): `TestEveryMendReachesTheTabletsOfAQuietSite`. |
| `state/tablet-that-is-catching-up-calls-an-old-state-exact` | wrong | [Fixed](tablet-that-is-catching-up-calls-an-old-state-exact.md): `TestATabletThatCatchesUpOutOfThePostsReachIsExactOnlyAtTheEnd`. |
| `state/waiting-file-holds-back-a-branch` | hang | [Fixed](waiting-file-holds-back-a-branch.md): `TestAPartThatWaitsForRoomHoldsUpNoRescue`. |
| `tablet/acknowledged-order-of-a-thief-is-never-withdrawn` | security | [Fixed](acknowledged-order-of-a-thief-is-never-withdrawn.md): `TestAThiefsOrderSoundsAsWithdrawnThoughItWasAcknowledged`. |
| `tablet/answer-shown-as-through-while-cut-off` | wrong | [Fixed](answer-shown-as-through-while-cut-off.md): `TestAnOldOrdersAnswerCountsUntilThePostHasIt`. |
| `tablet/cancelling-one-mqtt-order-cancels-another` | wrong | [Fixed](cancelling-one-mqtt-order-cancels-another.md): `TestCancellingOneOrderOfATopicLeavesTheOthers`. |
| `tablet/expired-orders-sound-again-under-a-spare-with-a-slow-clock` | wrong | [Fixed](expired-orders-sound-again-under-a-spare-with-a-slow-clock.md): `TestExpiryGoesByThePostsClockWhateverTheTabletsSays`. |
| `tablet/interrupted-copy-of-a-base-map-blocks-the-next` | promise | [Fixed](interrupted-copy-of-a-base-map-blocks-the-next.md): `TestAnUnfinishedCopyOfABaseMapGoesAtTheStart`. |
| `tablet/old-end-of-sos-takes-down-a-new-sos` | wrong | [Fixed](old-end-of-sos-takes-down-a-new-sos.md): `TestEveryMapEndsWithWhatStands`. |
| `tablet/one-crew-pushes-an-order-off-every-map` | wrong | [Fixed](one-crew-pushes-an-order-off-every-map.md): `TestNoCrewAndNoChatPushesAnOrderOrACallOutOfThePanel`. |
| `tablet/order-expires-on-arrival-after-the-posts-power-cut` | wrong | [Fixed](order-expires-on-arrival-after-the-posts-power-cut.md): `TestAnOrderSoundsThoughThePostsClockHasLostTime`. |
| `tablet/orders-button-never-says-through-after-a-theft` | wrong | [Fixed](orders-button-never-says-through-after-a-theft.md): `TestAThiefsOrderSoundsAsWithdrawnThoughItWasAcknowledged`. |
| `tablet/removal-of-an-old-sos-takes-a-new-one` | wrong | [Fixed](removal-of-an-old-sos-takes-a-new-one.md): `TestEveryMapEndsWithWhatStands`. |
| `tablet/removed-order-sounds-on-a-late-tablet` | wrong | [Fixed](removed-order-sounds-on-a-late-tablet.md): `TestEveryMapEndsWithWhatStands`. |
| `tablet/removed-sos-comes-back-when-a-split-heals` | wrong | [Fixed](removed-sos-comes-back-when-a-split-heals.md): `TestEveryMapEndsWithWhatStands`. |
| `tablet/removed-sos-is-drawn-on-a-late-tablet` | wrong | [Fixed](removed-sos-is-drawn-on-a-late-tablet.md): `TestEveryMapEndsWithWhatStands`. |
| `tablet/removed-sos-sounds-on-every-later-map` | wrong | [Fixed](removed-sos-sounds-on-every-later-map.md): `TestEveryMapEndsWithWhatStands`. |
| `tablet/republished-order-can-never-be-cancelled-or-replaced` | wrong | [Fixed](republish-freezes-subjects-and-files.md): `TestARepublishedUpdateYieldsToAnyNewerOne`. |
| `tablet/restart-while-cut-off-revives-an-orders-time` | wrong | [Fixed](restart-while-cut-off-revives-an-orders-time.md): `TestARestartGivesAnOrderNoMoreTime`. |
| `tablet/sos-mark-stays-behind-after-a-clock-is-corrected` | wrong | [Fixed](sos-mark-stays-behind-after-a-clock-is-corrected.md): `TestACallFollowsItsCrewThoughItsClockWasFast`. |
| `tablet/sos-sent-on-a-full-disk-cannot-be-ended` | wrong | [Fixed](sos-sent-on-a-full-disk-cannot-be-ended.md): `TestACallIsSavedOnceTheDiskTakesIt`. |
| `takeover/accepted-update-is-called-unpublished` | wrong | [Fixed](accepted-update-is-called-unpublished.md): `TestAPostThatKnowsOfNoRivalNeverCallsItsUpdatesUnpublished`. |
| `takeover/emptied-post-trusts-a-panel-that-it-had-left` | wrong | [Fixed](emptied-post-trusts-a-panel-that-it-had-left.md): `TestAPostThatHasForgottenAnythingDoesNotTrustAPanel`, `TestAnswersFromBeforeAPostLostItsDiskOpenNoTerm`. |
| `takeover/late-update-replaces-its-publishers-newer-one` | wrong | [Fixed](late-update-replaces-its-publishers-newer-one.md): `TestABranchReplacesOnlyWhatIsOlder`. |
| `takeover/old-half-photo-makes-a-boat-strand-the-site` | wrong | [Fixed](old-half-photo-makes-a-boat-strand-the-site.md): `TestThePiecesOfAnUnfinishedUpdateForceNoTerm`. |
| `takeover/publisher-is-refused-for-good-by-the-first-post` | promise | [Fixed](publisher-is-refused-for-good-by-the-first-post.md): `TestAPostThatKnowsOfNoRivalNeverCallsItsUpdatesUnpublished`. |
| `takeover/publisher-sticks-to-a-stand-in-that-cannot-accept` | hang | [Fixed](publisher-sticks-to-a-stand-in-that-cannot-accept.md): `TestAPostThatAcceptsIsPreferredToALaterOneThatIsStuck`. |
| `takeover/replaced-post-accepts-when-its-power-returns` | wrong | [Fixed](replaced-post-accepts-when-its-power-returns.md): `TestAPostThatComesBackWithItsPanelHasNotBeenReplaced`. |
| `takeover/rsync-restored-tablet-votes-for-what-it-forgot` | wrong | [Fixed](rsync-restored-tablet-votes-for-what-it-forgot.md): `TestATabletThatRsyncPutBackDoesNotVoteForWhatItForgot`, `TestAPostThatHasForgottenAnythingDoesNotTrustAPanel`. |
| `takeover/stand-in-ignores-late-tablets` | hang | [Fixed](stand-in-ignores-late-tablets.md): `TestARunningSpareTakesARosterThatIsCopiedIntoItsFolder`, `TestAPostWithAnOldRosterLeavesTheRoleWithItsStandIn`. |
| `takeover/takeover-undoes-a-promotion` | promise | [Fixed](takeover-undoes-a-promotion.md): `TestNoTakeoverUndoesAPromotionThatIsStillFetching`. |
| `takeover/waking-spare-strands-the-site` | wrong | [Fixed](waking-spare-strands-the-site.md): `TestAPostThatLosesItsPanelAndASpareWaitsForEither`, `TestASpareCannotTakeOverOnAPanelThatThePostHasLeft`. |
| `upgrade/enrolling-again-publishes-the-thiefs-reports` | security | [Fixed](enrolling-again-publishes-the-thiefs-reports.md): `TestAMemberSendsNothingThatAnotherSavedInItsFolder`. |
| `upgrade/final-record-gives-no-file-back` | loss | [Fixed](final-record-gives-no-file-back.md): `TestAStickGivesBackEveryFileAndSubject`. |
| `upgrade/older-site-add-turns-reports-off` | promise | [Fixed](older-site-add-turns-reports-off.md): `TestTheSitesKeyHasAFormatThatNoEarlierReleaseWritesOver`. |
| `upgrade/republish-freezes-subjects-and-files` | wrong | [Fixed](republish-freezes-subjects-and-files.md): `TestARepublishedUpdateYieldsToAnyNewerOne`. |
| `upgrade/revoke-goes-through-the-stolen-spare` | security | [Fixed](revoke-goes-through-the-stolen-spare.md): `TestARevocationGoesThroughOneNodeThatItDoesNotRevokeOrIsNotBegun`. |
| `upgrade/revoked-post-sets-the-minimum-rate` | security | [Fixed](revoked-post-sets-the-minimum-rate.md): `TestANewPostKeepsTheMinimumRateAndARevokedOneCannotChangeIt`, `TestAPostKnowsOfAMinimumRateThatOnlyARevokedKeyHasSet`. |
| `upgrade/revoked-spare-blocks-the-publishers` | hang | [Fixed](revoked-spare-blocks-the-publishers.md): `TestASpareThatWasRevokedWhileAwayIsToldWhenItCalls`, `TestANodeThatAnotherListsAsRevokedIsNeverChosen`. |
| `upgrade/revoked-spare-draws-the-publishers` | loss | [Fixed](revoked-spare-blocks-the-publishers.md): `TestASpareThatWasRevokedWhileAwayIsToldWhenItCalls`, `TestANodeThatAnotherListsAsRevokedIsNeverChosen`. |
| `upgrade/spare-ignores-the-copied-roster` | hang | [Fixed](stand-in-ignores-late-tablets.md): `TestARunningSpareTakesARosterThatIsCopiedIntoItsFolder`, `TestAPostWithAnOldRosterLeavesTheRoleWithItsStandIn`. |
| `upgrade/upgraded-follow-publishes-the-archive` | wrong | [Fixed](upgraded-follow-publishes-the-archive.md): `TestAnArchiveFromBeforeTheFirstRunIsLeftOut`. |

## The reader's list

| Row | What | Outcome |
| --- | --- | --- |
| N1 | A liar stretches a branch | [Fixed](liar-stretches-a-branch.md): `TestAMemberCannotStretchABranchOverNumbersThatItNeverUsed`. |
| N2 | Lengths show what one publisher repeats | [Fixed](lengths-show-what-one-publisher-repeats.md): `TestNoUpdatesLengthDependsOnAnothersBytes`, `TestNoPagesLengthShowsWhatItsEntriesShare`. |
| N3 | An urgent report is published twice | [Fixed](failing-reads-publish-a-retried-report-twice.md): `TestTrialsThatOnceBrokeAPromise`. [Fixed](report-comes-twice-after-an-old-disk.md): `TestTrialsThatOnceBrokeAPromise`. |
| N4 | An older event replaces a newer one | [**Open**](two-wrong-orders-misplace-an-event.md): `TestTwoWrongClocksLookLikeAnEventThatWasPassed`. |
| N5 | The post forgets an acknowledgement | [Fixed](post-forgets-an-acknowledgement.md): `TestTheAcknowledgementOfAnOldOrderIsConfirmedAndOutlastsARestart`, `TestTrialsThatOnceBrokeAPromise`. |
| N6 | Some forgers are never named | [**Open**](forger-that-never-vouches-is-not-named.md): `TestAForgerThatVouchesOnlyForTheTruthIsNamed`. |
| N7 | A small tablet cannot carry a stick | [**Open**](small-tablet-cannot-carry-a-stick.md): `TestAStickThatIsImportedIntoASmallTabletFillsAHole`. |
| N8 | Readers hold up a slow backlog | [**Open**](state-reader-holds-up-a-slow-backlog.md): `test/open/links/state-reader-holds-up-a-slow-backlog.py`. |
| N9 | The post passes 100 MB | [**Open**](post-passes-100-mb.md): `test/open/state/post-passes-100-mb.py`. |
| N10 | A branch waits for three disks | [**Open**](branch-waits-for-three-disks.md): `TestABranchComesBackBesideAPostThatHasLostItsWitnesses`. |
| N11 | A new post accepts nothing until it has the whole log | [**Open**](K38.md): `TestOneCauseExcusesOneBranch`, `TestASpareIsExcusedOnlyForALongBacklogAndOnlyWhileItsLinkNeeds`. |
| N12 | Three trials are slow | [**Open**](three-trials-are-slow.md): `test/open/links/three-trials-are-slow.py`. |
| N13 | Fast, far links miss their rate | [**Open**](fast-far-links-miss-their-rate.md): `test/open/links/fast-far-links-miss-their-rate.py`. |
| N14 | A slowed link leaves its tablet late | [**Open**](one-slowed-link-stops-a-fast-site.md): `test/open/links/slowed-link-leaves-a-tablet-late.py`, `TestATabletWhoseCableFallsToTheSlowestLinkIsCurrentInAMinute`. |
| N15 | A burst clears slowly beside a reader of history | [**Open**](burst-at-twice-the-stream-clears-slowly.md): `TestALiveReaderCatchesUpWhereTheLinkBringsJustTwiceTheStream`. |
| N16 | Lossy loops are late or slow | [**Open**](K27.md): `test/open/links/lossy-loops-are-late-or-slow.py`, `test/open/links/lossy-ring-misses-its-rate.py`. |
| N17 | A crowd gives up one of two links | [**Open**](row-of-cells-loses-a-link.md): `test/open/links/row-of-cells-loses-a-link.py`. |
| N18 | A valley with crowds is stale | [**Open**](valley-with-cells-is-stale.md): `test/open/links/valley-with-cells-is-stale.py`. |
| N19 | A lossy channel misses its rate | [**Open**](lossy-channel-misses-its-rate.md): `TestAChannelThatLosesAFifthKeepsItsRate`. |
| N20 | A leap from idle misses its rate | [**Open**](K31.md): `test/open/links/leap-from-idle-misses-its-rate.py`. |
| N21 | A far ring is late after a shift | [**Open**](far-ring-is-late-after-a-shift.md): `test/open/links/leap-from-idle-misses-its-rate.py`. |
| N22 | A poor cell recovers slowly | [**Open**](poor-cell-recovers-slowly.md): `test/open/links/poor-cell-recovers-slowly.py`. [Fixed in part](crowd-counts-on-air-that-nobody-frees.md): `TestOnlyTabletsThatAreCurrentFreeAirForABacklog`. [Fixed in part](post-in-a-crowd-stalls-for-good.md): `TestAPostInAnotherSpeakersCrowdFindsTheCut`. |
| N23 | Churn keeps a crossing under the load | [**Open**](K32.md): `TestARiverThatChurnKeepsUnderTheLoadIsStillWellUsed`. |
| N24 | A backlog outlasts a minute | [Fixed](backlog-outlasts-a-minute.md): `TestABacklogIsNotMadeLongWhileItsReadersPlaceIsUnknown`. |
| N25 | A returning tablet gains nothing | [**Open**](two-kept-returns-pass-by-luck.md): `test/open/links/two-kept-returns-pass-by-luck.py`. |
| N26 | A post dies as it takes its role back | [Fixed](lost-hand-back-counts-as-needless.md): `TestAStandInKeepsTheRoleIfThePostDiesAsItTakesItBack`. |
| N27 | A hand-back waits for a long backlog | [**Open**](hand-back-waits-for-a-long-backlog.md): `test/open/links/hand-back-waits-for-a-long-backlog.py`. |
| N28 | A new post overruns a slow cut | [**Open**](new-post-overruns-a-slow-cut.md): `test/open/links/new-post-overruns-a-slow-cut.py`. |
| N29 | The levee of 800 is late | [Fixed](long-levee-is-late.md): `TestTheLeveeOf800IsOnTimeFlatOut`, `TestAShortMessagePassesALongOneThatWaitsForAFrameOfItsOwn`. |
| N30 | A long corridor misses its rate | [**Open**](long-corridor-misses-its-rate.md): `test/open/links/long-corridor-misses-its-rate.py`. |
| N31 | Reports miss the cut | [**Open**](reports-miss-the-cut.md): `test/open/links/reports-miss-the-cut.py`. |
| N32 | A new link slows a crowd | [**Open**](new-link-slows-a-trickling-crowd.md): `test/open/links/new-link-slows-a-trickling-crowd.py`. |
| N33 | A huge branch holds up the post | [Fixed](huge-branch-holds-up-the-post.md): `TestOneTurnPacksOnlySoManyShortUpdates`. |
| N34 | 6,000 real processes fell to 2% of their cut after a takeover, and the fix has been tried on only 300 | [**Open**](six-thousand-processes-collapse.md): `TestStallsAreNotTakenForASharedChannelOnAQuietLink`. |
| N35 | An ATAK that was frozen reads 1 to 2 s of old events as new | [**Open**](frozen-atak-reads-old-events.md): `TestAClientThatReadsNothingIsDroppedThoughItsBufferHasRoom`. |
| N36 | On a busy machine, the audit's nodes miss rate or delay | [**Open**](busy-machine-misses-the-rate.md): `test/open/links/busy-machine-misses-the-rate.py`. |
| N37 | A put and a get once did not finish after their nodes restarted | [Fixed](raced-put-outlasts-its-minute.md): `TestAPutAndAGetGoOnAfterTheirNodesRestart`. |
| N38 | No real ATAK, Android device or radio has been tried | Not a bug: nothing is known to fail. It is untested, as the README's limits say. |
| N39 | What a small third holder has shed is lost with two disks | [No fix possible](K8.md): `TestTrialsThatOnceBrokeAPromise`. |
| N40 | A replaced log with the same lines passes for the old one | [No fix possible](equal-lines-pass-for-published-ones.md): `TestALogThatRegainsTheSameLinesIsOneThatHasGrown`. [Fixed](replaced-log-of-equal-lines-passes-for-the-old-one.md): `TestAReplacedLogOfEqualLinesStopsTheFollower`. |
| N41 | A thief publishes with a running post | [Fixed](K22.md): `TestWhatAThiefAddsToAKnownTermIsWithheld`, `TestAThiefsTailIsWithheldThoughAPostThatHadNotHeardRecoveredIt`. |
| N42 | An unsure revocation leaves the thief's term | [Fixed](unsure-revocation-with-no-post.md): `TestAnOperatorWhoIsSureEndsAThiefsTermThroughANodeThatHearsNobody`. |
| N43 | A bare number crosses a split with no notice | [No fix possible](bare-number-does-not-say-what-was-read.md): `TestOnlyAWholeCursorTellsTheSidesOfASplitApart`. |
| N44 | A post with an old roster uses numbers again | [**Open**](old-roster-among-tablets-that-have-not-heard.md): `TestAPostWithAnOldRosterWaitsForMembersThatNobodyInReachKnowsOf`, `TestNothingInReachShowsAPostThatItsNumbersAreUsed`. |
| N45 | A post restored from an image uses numbers again | [No fix possible](post-restored-from-an-image-uses-numbers-again.md): `TestAPostThatIsRestoredFromAnImageUsesNoNumberAgain`, `TestNothingInReachShowsAPostThatItsNumbersAreUsed`. |
| N46 | A second copy of an event is not marked as one | [No fix possible](second-copy-may-be-a-new-sending.md): `TestABacklogIsToldFromAnEventThatIsSentAgainAfterTheHeal`. |
| N47 | A reader of history freezes the live one | [Fixed](K30.md): `TestAReaderOfALongHistoryNeverHoldsUpALiveOne`, `TestHistoryGetsWhatALiveReaderLeaves`. |
| N48 | A post that was copied by hand starts again at update 1 beside unused tablets | [**Open**](copied-post-starts-again-at-one.md): `TestNothingInReachShowsAPostThatItsNumbersAreUsed`. |
| N49 | A reader with a bare number misses a branch's notice if its tablet's card took over 1 s to save | [No fix possible](slow-card-loses-a-notice.md): `TestATabletWhoseCardHungStillGivesNoticeOnTheOtherSide`. |
| N50 | A lost post of the third release leaves late tablets unlisted | No fix possible: a second reader upheld [the proof](unheard-tablet-of-a-roster-with-no-census.md). |
| N51 | A backup that is restored with no file times, or under a clock set back, uses numbers again | [Fixed](rsync-restored-tablet-votes-for-what-it-forgot.md): `TestATabletThatRsyncPutBackDoesNotVoteForWhatItForgot`, `TestAPostThatHasForgottenAnythingDoesNotTrustAPanel`. |
| N52 | A branch waits on a side with no spare | [**Open**](branch-waits-for-three-disks.md): `TestABranchComesBackBesideAPostThatHasLostItsWitnesses`. |
| N53 | On Android, an app that takes the node's port first is sent its token | [Fixed](android-app-takes-the-nodes-port.md): `TestAnAppThatHasThePortsGetsNothingAndStopsNothing`, `TestAPortIsNeverFreeWhileItsKeyIsGood`. |
| N54 | A new post forgets its receipts | [Fixed](new-post-forgets-who-received.md): `TestTheListsOutliveTheTabletAndThePost`. [Fixed](post-forgets-an-acknowledgement.md): `TestTheAcknowledgementOfAnOldOrderIsConfirmedAndOutlastsARestart`, `TestTrialsThatOnceBrokeAPromise`. |
| N55 | Old orders have short lists | [Fixed](older-order-hides-its-acknowledgement.md): `TestTheAcknowledgementOfAnOldOrderIsConfirmedAndOutlastsARestart`. [Fixed](polled-orders-list-everybody-as-missing.md): `TestEveryOrderThatIsPolledGetsItsTurn`. |
| N56 | An urgent report overtakes the one before it after 30 s, and a report past a crew's share of the state loses its subject | [**Open**](reports-overtake-or-lose-their-subject.md): `TestAnUrgentReportThatWasHeldUpForLongKeepsItsPlace`. [Fixed in part](restarted-tablet-queues-reports-that-lose-their-subjects.md): `TestANewPostCountsASendersShareFromTheState`, `TestARestartedSenderStillKnowsThatItsShareIsFull`. [Fixed in part](urgent-backlog-loses-its-order.md): `TestALongBacklogOfShortUrgentReportsKeepsItsOrder`. |
| N57 | A queued routine report is lost with its tablet's disk though a neighbour is in reach, and a thief's reports past 64 MiB are not sent again | [**Open**](routine-report-has-one-copy.md): `TestANeighbourKeepsAPositionAtOnce`. |
| N58 | Bridges leave out events and messages past their bounds, and only count them | [**Open**](bridges-drop-past-their-bounds.md): `TestAFullBridgeMakesAStreamWaitAndCountsEachLostDatagram`, `TestAVideoIsPassedOverWithoutBeingHeld`. |
| N59 | Past its bounds, `cot-out` forgets events, and a late tablet's ATAK lacks a crew's markers | [**Open**](cot-out-forgets-past-its-bounds.md): `TestAFullPictureSaysSoAndLetsNothingOutdatedBackIn`, `TestEveryClientIsToldThatThePictureIsIncomplete`. |
| N60 | Past its bounds, the map leaves out new features, or does not start | [**Open**](map-forgets-past-its-bounds.md): `TestAnAcknowledgedOrderThatIsForgottenStaysSilent`, `TestAFeatureThatWasLeftOutIsDrawnOnceThereIsRoom`. [Fixed in part](map-does-not-start-with-a-huge-file.md): `TestAFileThatIsTooLargeIsSetAside`. [Fixed in part](one-crew-pushes-an-order-off-every-map.md): `TestNoCrewAndNoChatPushesAnOrderOrACallOutOfThePanel`. |
| N61 | A local program can use up the API's limits | Not a bug: the bounds are stated and above ordinary use, and each ends in a true refusal. |
| N62 | An Android tablet with a screen lock runs nothing after a restart until it is unlocked | [**Open**](locked-tablet-runs-nothing.md): `TestTheAppAsksToStartBeforeTheFirstUnlock`. |
| N63 | One lost packet takes its batch | [Fixed](one-bad-packet-keeps-its-neighbours-from-the-site.md): `TestABadPacketOnTheOnlyHolderCostsTheSiteOnlyItself`. |
| N64 | Until it is revoked, a stolen tablet can hold up other crews' reports, and claim saves that it never made | [**Open**](stolen-tablet-holds-up-reports.md): `TestAReportGoesRoundAThiefThatClaimsToBeNearestThePost`. |
| N65 | A plain split gives one number to two updates | [Fixed](plain-split-gives-one-number-to-two-orders.md): `TestNoSplitHasAPostOnEachSide`. |
| N66 | Of two promotions across a split, the earlier wins if its post has restarted | [Fixed](earlier-promotion-wins-after-a-restart.md): `TestTheLaterOfTwoPromotionsGetsTheRoleThoughTheEarlierHasRestarted`. |
| N67 | If two of the panel die with the post, the spare does not take over within seconds | [No fix possible](spare-waits-when-the-panel-dies.md): `TestAnUrgentReportGetsAPostOnceThePanelIsBack`. |
| N68 | A running post that loses its panel and a spare together stops accepting | [No fix possible](post-waits-without-panel-and-spare.md): `TestAPostThatLosesItsPanelAndASpareWaitsForEither`. |
| N69 | A split can leave an empty update that nobody published beside a keyed report or a file | [Fixed](split-leaves-an-empty-update.md): `TestAnAttemptThatBothSidesAcceptedTakesOneNumber`. |
| N70 | After a split or a lost disk, a crew's reports can come late or twice, with empty updates between them | [**Open**](reports-come-late-or-restated.md): `TestAReportFromBeforeALostDiskComesInItsTurn`. |
| N71 | A folder that loses a report's file and its receipt loses the report in silence | [**Open**](report-and-receipt-vanish-in-silence.md): `TestAReportThatLosesItsFileAndItsReceiptIsToldOf`. |
| N72 | With an access list, mosquitto 2.0.11 drops readings between its restart and the bridge's next connection | [**Open**](restarted-broker-drops-readings.md): `TestTheBridgeWarnsJustIfARestartedBrokerHasDiscardedReadings`, `TestABridgeThatMayWriteNothingSaysThatItCannotTestTheBroker`. [Fixed in part](newer-mosquitto-drops-readings-unnoticed.md): `TestTheBridgeFindsOutABrokerThatKeepsNothingForAnAbsentSession`, `TestTheBridgeWarnsJustIfARestartedBrokerHasDiscardedReadings`. |
| N73 | MQTT readings can come twice after a takeover, or at a broker that allows no notes | [**Open**](mqtt-readings-come-twice.md): `TestFoldersLoseNothingAtABrokerThatRefusesWitnessesToo`, `TestABridgeSaysThatAReadingWhichItWasConfirmingMayComeTwice`. |
| N74 | Moving an MQTT topic between bridges leaves a gap, and some brokers allow no change of topics | [**Open**](moved-topic-leaves-a-gap.md): `TestARemovedTopicIsDrainedAndThenNotKept`, `TestASwitchIsRefusedUntilTheBrokerKeepsItsRecord`. |
| N75 | A bridge of the third release is not kept off spools that it cannot read | [Fixed](old-bridge-strands-spools.md): `TestTheThirdReleaseRefusesAFolderThatThisOneHasUsed`. |
| N76 | `publish --follow` loses lines written during a `copytruncate`, skips those over 1 MiB, and repeats a log after some edits | [No fix possible](follow-loses-or-repeats-at-the-edges.md): `TestALineBetweenCopyingAndEmptyingLeavesNoTrace`, `TestALineThatIsTooLongIsNamedByItsPlace`. [Fixed](follow-repeats-an-edited-log.md): `TestALogThatIsWrittenAnewRepeatsNothing`. |
| N77 | A post believes a `sent` that is too high | [Fixed](dismissed-lines-can-never-be-published-again.md): `TestARerunBringsDismissedUpdatesAsLateOnes`. [Fixed](racing-requests-leave-updates-out-for-good.md): `TestAGapThatNothingCouldExplainIsNeverBelieved`. |
| N78 | Any member can interrupt any crowd's group frames, and is not named | [Fixed](member-interrupts-any-crowd.md): `TestAMemberOutsideACrowdCannotInterruptItWithLowerSecrets`. |
| N79 | Flat out, a levee of 300 hops breaks `admission` and `delay` | [**Open**](deep-levee-is-late.md): `test/open/links/deep-levee-is-late.py`. |
| N80 | A tablet that catches up inside a full cut can miss `rate` or `delay`, as can orders on a link of under 90 packets/s | [**Open**](design-limits-miss-the-rate.md): `test/open/links/emptied-tablet-in-a-full-cut-is-late.py`. |
| N81 | Open losses were moved to the manual's limits | Not a bug of the product. Those rows are N10 and N39 to N52 here. |
| N82 | Four trials broke `eventual` or `admission`, and now pass for no known reason | [**Open**](four-seeds-were-never-traced.md): `test/open/links/four-seeds-were-never-traced.py`. |
| N83 | Flat out, sites with poor links get 68 to 84% of what good ones would carry | [**Open**](poor-links-miss-the-found-cut.md): `test/open/links/poor-links-miss-the-found-cut.py`. |
| N84 | A tablet in reach waits over a minute for a link if more than 15 others must move first | [**Open**](tablet-waits-for-a-long-chain.md): `TestARowOfThirtyMovesUpWithinAMinute`. |
| N85 | A levee of 200 with 21 orders a second missed `delay` | [**Open**](dense-orders-on-a-levee-are-late.md): `test/open/links/dense-orders-on-a-levee-are-late.py`. |
| N86 | A valley of 6,000 is up to 12.6 s stale | [**Open**](valley-of-six-thousand-is-stale.md): `test/open/links/valley-of-six-thousand-is-stale.py`. |
| N87 | A post with a damaged log can wait for every tablet | [Fixed](damaged-post-waits-for-every-tablet.md): `TestAPostWithAnUnreadHoleGoesOnAndGuessesNoKey`. |
| N88 | After one tablet's return, the whole site can fall to a tenth of its rate for 10 s | [**Open**](one-return-slows-the-site.md): `TestBacklogsAtTheEdgesOfThePromiseAreCleared`. |
| N89 | A crew's older report keeps its subject | [**Open**](clock-set-back-favours-an-older-report.md): `TestAClockThatIsSetBackFavoursNoOlderReport`. [Fixed in part](old-all-clear-outlives-a-later-sos.md): `TestTheSendersClockOrdersTwoReportsThatNothingElseDoes`. |
| N90 | A CoT event that both sides of a split heard comes twice if its time is missing or wrong | [**Open**](event-with-a-bad-clock-comes-twice.md): `TestAnEventWithABadClockCanBeKnownAfterASplit`. |
| N91 | A CoT sender that calls again can pass its own backlog, so that units move back | [**Open**](silent-backlog-is-passed.md): `TestABacklogThatWasPassedMovesNoUnitBack`, `TestWhatAnAlertHasPassedDoesNotEndIt`. |
| N92 | A revoked post's key can undo its terms after an earlier release's revocation, or after 64 rulings | [**Open**](revoked-key-undoes-old-terms.md): `TestAnEarlierReleasesRevocationStillLetsATermBeUndoneWithNoLoss`. |
| N93 | `republish` admits some updates by number, so a thief with a changed program can swap them | [Fixed](republish-admits-by-number.md): `TestARulingAdmitsNoOtherUpdateThatABranchCarriesUnderTheSameNumber`. |
| N94 | A power cut takes digests | [Fixed](power-cut-and-one-bad-packet-lose-a-branchs-batch.md): `TestDigestsAreAsDurableAsTheirPackets`. |
| N95 | A tablet sheds before there is a second copy | [Fixed](slow-spare-leaves-a-segment-on-one-disk.md): `TestFullTabletsKeepEverySecondCopyAndTheSiteGoesOn`, `TestNoWaitLeavesOneCopyWhereTheSiteHasRoomForTwo`. [Fixed](stalled-spare-leaves-a-segment-on-one-disk.md): `TestThePostRefusesBeforeFullDisksLeaveOneCopyAndGoesOnWithTheSpare`, `TestNoWaitLeavesOneCopyWhereTheSiteHasRoomForTwo`. |
| N96 | A thief's false alarm or marker can stay on show as NOT CONFIRMED, and a made-up SOS is never withdrawn | [**Open**](thiefs-alarm-stays-on-show.md): `TestACallThatAThiefMadeUpGoes`. |
| N97 | An overlay in memory counts as a disk | [Fixed](overlay-in-memory-loses-accepted-updates.md): `TestMemoryIsSeenThroughOverlaysAndImages`. |
| N98 | A killed `cot-out` loses an SOS | [**Open**](killed-cot-out-loses-its-socket.md): `TestACrewIsToldJustIfItsBridgeWasKilled`. [Fixed in part](killed-cot-out-loses-an-sos.md): `TestACallIsOnDiskAsSoonAsItIsRead`. |
| N99 | On an upgraded site, a revocation can end the warning of a missing branch, and let `export` pass | [Fixed](revocation-hides-an-old-branch.md): `TestARevokedMembersClaimOnAnUpgradedSiteEndsOnlyOnTheOperatorsWord`. |
| N100 | A post that is cut off, and its tablets, may call themselves current for 5 s though a successor has accepted more. Four simulated stories did not show it again | [**Open**](replaced-post-counts-as-current.md): `TestAPostThatIsReplacedDoesNotCountAsCurrent`. |
| N101 | Among 6,000 tablets a dead one is not shown as Silent for minutes, and a group can be told "cut off" when the post has died | [**Open**](news-of-a-death-is-late-or-wrong.md): `TestTheOnlyCrewLeftIsNotCutOff`, `TestAnOldReportDoesNotPassForCurrent`. |
| N102 | A cut-off spare that rescues a branch can make a branch of all that the working post has accepted | [Fixed](rescuing-spare-strands-the-site.md): `TestAPostOutbidsALoneTermHoweverLateItHearsOfIt`. [Fixed](lone-spare-strands-the-site.md): `TestALoneSparesTermStrandsNothingThatThePostHasAccepted`. |
| N103 | A tablet that crashes within 4 s of a fork gives needless `branch` notices | [**Open**](crash-after-a-fork-gives-needless-notices.md): `TestACrashGivesNoNoticeForNumbersThatWereNeverTold`. |
| N104 | Chat that two `cot-in` bridges offer can change order, and an alert whose first copy is in a hole comes again | [**Open**](two-bridges-reorder-chat.md): `TestChatThatSeveralBridgesOfferKeepsItsOrder`. |
| N105 | MQTT runs have repeated readings for causes that were not traced | [**Open**](mqtt-repeats-are-untraced.md): `TestWhatTwoBreaksRepeatWhileWitnessesAreReadIsCounted`. |
| N106 | The MQTT bridge once stopped with readings unpublished, and a flood of equal readings keeps a change of topics from ending | [**Open**](mqtt-bridge-stalls.md): `TestASwitchEndsInAFloodOfEqualReadings`. |
| N107 | Two MQTT bridges might each drop a reading in a takeover during a change of topics, since the guard has no test | [Fixed](fence-of-a-switch-had-no-test.md): `TestASuccessorHonoursATryThatIsWonAsItTakesOver`. |
| N108 | A post with a slow disk and many waiting reports stalled for minutes, and the fix has not been tried on that | [Fixed](slow-post-stalls-under-reports.md): `TestOneTurnOfTheGateDoesNotSearchForEveryRefusedReport`. |
| N109 | The state is never exact on a tablet whose links are slower than the stream | [Fixed](slow-tablet-never-has-a-state.md): `TestATabletSlowerThanTheStreamGivesTheStateAsOfWhenItWasAsked`. |
| N110 | Stalls can bring a large site down to a trickle | [**Open**](stalls-ratchet-a-site-down.md): `TestStallsAreNotTakenForASharedChannelOnAQuietLink`. |
| N111 | A relay can move a reader onto a full link, and scarce history spreads at 12 packets/s over lossy links | [**Open**](history-moves-slowly.md): `TestScarceHistoryFillsAnIdlePathWhoseResendsAreSlow`. |
| N112 | With no group frames, 200 tablets on one channel are 5 to 7 s late | [**Open**](large-crowd-without-group-frames-is-late.md): `TestACrowdOfTwoHundredWithNoGroupFramesKeepsEveryPromise`, `TestNineThinRadiosWithNoGroupFramesKeepTheirRate`. |
| N113 | Under churn an SOS took 11.7 s to reach 48 tablets, and routine reports up to 55 s | [**Open**](reports-are-late-under-churn.md): `test/open/links/reports-are-late-under-churn.py`. |
| N114 | Three drawn sites under a tide of load break `delay` | [**Open**](sites-under-a-tide-are-late.md): `test/open/links/lossy-loops-are-late-or-slow.py`. |
| N115 | 100 tablets under churn are over 5 s late | Not a bug: `delay` is due only a minute after the site settles. |
| N116 | Another local program can take the map's port and read its key, and off Android can send an SOS through the map | [**Open**](local-program-uses-the-map.md): `TestAProgramThatServesThePageInAStoppedMapsPlaceGetsNoKey`, `TestAProgramThatTakesAStoppedMapsPortGetsNoKey`. |
| N117 | With the acting post revoked and no folder left on the key stick, nothing can be revoked until a takeover | [Fixed](nothing-can-be-revoked-without-a-post.md): `TestATabletCanBeRevokedWithNoPostAndEveryFolderMoved`. |
| N118 | Most planned seeds never ran | Not a bug by itself. The failures were N3, N5 and N12. Those seeds have not been run since. |
| N119 | Sixteen failed seeds were never listed | Not known: the seeds are lost, so only a new campaign can tell. |
| N120 | Kept trial 9090 guards nothing | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N121 | The campaign never runs the governor's rule for large sites | [**Open**](two-kept-returns-pass-by-luck.md): `test/open/links/two-kept-returns-pass-by-luck.py`. |
| N122 | Several kept trials miss `rate` or `delay` when only their timing changes | [**Open**](kept-trials-pass-by-luck.md): `test/open/links/new-post-overruns-a-slow-cut.py`. [Fixed in part](a-dip-brings-feeders-back.md): `TestTabletsWithSlowRadiosOfTheirOwnPassTheStreamOn`, `TestOnlyALastingFallBringsFeedersBack`. [Fixed in part](late-search-overfills-a-channel.md): `TestLossyAndDeepChannelsKeepEveryPromise`, `TestALateSearchOnAFullChannelTakesSmallSteps`. [Fixed in part](pages-hold-up-the-stream-that-brings-them.md): `TestTrialsThatOnceBrokeAPromise`. [Fixed in part](post-crawls-after-a-catch-up.md): `TestGivingUpFeedersDoesNotHoldThePostToTheFlowOfACatchUp`. [Fixed in part](post-crawls-after-a-tablet-has-caught-up.md): `TestTrialsThatOnceBrokeAPromise`. |
| N123 | Two kept trials failed on other seeds | [**Open**](kept-trials-pass-by-luck.md): `test/open/links/new-post-overruns-a-slow-cut.py`. |
| N124 | Seven earlier cases were called out of date | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N125 | An earlier load script's failures were not all read | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N126 | Lengths on the air seemed to show what two publishers share, in 3 runs of 5 | [Fixed](lengths-may-link-two-publishers.md): `TestNoUpdatesLengthDependsOnAnothersBytes`. |
| N127 | The audit's cases fail on a starved machine | [**Open**](busy-machine-misses-the-rate.md): `test/open/links/busy-machine-misses-the-rate.py`. |
| N128 | A raced test of files outlasted its guard | [Fixed](raced-put-outlasts-its-minute.md): `TestAPutAndAGetGoOnAfterTheirNodesRestart`. |
| N129 | Tests skip in silence | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](audit-never-met-a-takeover.md): `test/open/run.py`. |
| N130 | No independent fault test covered the Android app | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N131 | A delivered report may vanish after a takeover | [Fixed](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N132 | A false hole passes after a takeover | [Fixed](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N133 | A long split excuses a branch | [Fixed](checker-excused-a-branch-after-any-long-split.md): `TestNeitherALongSplitNorAnOldDiskExcusesABranch`, `TestATermThatNobodyAskedForIsABreachEvenWithNoBranch`. [Fixed](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N134 | A later cause excuses an earlier fork | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-excused-a-branch-after-any-long-split.md): `TestNeitherALongSplitNorAnOldDiskExcusesABranch`, `TestATermThatNobodyAskedForIsABreachEvenWithNoBranch`. |
| N135 | A late cause excuses a recovered mark | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-excused-a-branch-after-any-long-split.md): `TestNeitherALongSplitNorAnOldDiskExcusesABranch`, `TestATermThatNobodyAskedForIsABreachEvenWithNoBranch`. |
| N136 | A term that never led excuses a branch | [Fixed](checker-excused-a-branch-after-any-long-split.md): `TestNeitherALongSplitNorAnOldDiskExcusesABranch`, `TestATermThatNobodyAskedForIsABreachEvenWithNoBranch`. |
| N137 | A spare that never led excuses a recovered mark | [Fixed](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N138 | Empty statements are only counted | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N139 | Any empty recovered update passes for a manifest | [Fixed](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N140 | A node's own counter shows that it had an order | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N141 | Lists that go back pass | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N142 | Reports may be out of order | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N143 | Some queued reports are not owed | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N144 | Some states are not compared | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N145 | A put that is never accepted passes | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N146 | A damaged block is excused whole | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](one-bad-packet-hides-the-orders-after-it.md): `TestABadPacketOnTheOnlyHolderCostsTheSiteOnlyItself`. |
| N147 | With no post, some copies are not owed | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N148 | Shedding passes on the node's word | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](tablet-sheds-the-last-copy-of-orders-beside-a-bad-packet.md): `TestATabletShedsNoLastCopyBesideABadPacket`. |
| N149 | A slow or needless takeover passes | [Fixed](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N150 | A move of the role starts a new minute of grace | [Fixed](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N151 | A crowd is judged by two different cuts | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N152 | A cell's air lengthens deadlines | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N153 | `admission` leaves out what is out of reach | Not a bug: [the promises grant it](../what-the-checker-excuses.md#granted-by-the-promises). |
| N154 | A node beside a replaced post may call itself current | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N155 | Some files are never cut | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N156 | A publisher skips on the post's word | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](checker-let-a-delivered-report-vanish.md): `TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach`, `TestATakeoverAloneExcusesNoHole`. |
| N157 | Simulated crews never retry | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N158 | The campaign's cells are kinder than drawn | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N159 | Few seeds have reports or files | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N160 | Planted bugs are caught only by aimed trials | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N161 | The audit's stories run with no takeovers | [Fixed](audit-never-met-a-takeover.md): `test/open/run.py`. |
| N162 | CI runs no takeover story | [Fixed](audit-never-met-a-takeover.md): `test/open/run.py`. |
| N163 | A case lets a bare number be sent back | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N164 | The audit sees few stalls | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N165 | The recorded check cuts no power, and excuses reports | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](audit-never-met-a-takeover.md): `test/open/run.py`. |
| N166 | The recorded check excuses receipts and branches | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. |
| N167 | The MQTT bridge's long tests are not raced | [Fixed](audit-never-met-a-takeover.md): `test/open/run.py`. |
| N168 | CI does not run the open bugs' scripts | [**Open**](checks-ask-for-less-than-the-promises.md): `TestAStateOnAHistoryThatNoReaderHadIsJudged`. [Fixed in part](audit-never-met-a-takeover.md): `test/open/run.py`. |
