# padded-withdrawal-skips-old-services

**Found by** an independent tester (a model).

**How it showed.** During an upgrade, the withdrawal of `007` was acknowledged, and earlier services went on giving her data to ads.

**Cause.** They took in her new key, and looked her up under the plain number.

**Fix.** Once a padded id has refused, the choices have format 2, which an earlier enforcer does not take. To file each such refusal under the plain number too would have needed a second set of books, for earlier programs alone.

**Cost.** Earlier services then refuse all work until they are upgraded, so hold such choices back until they have stopped.

**Test.** `ConsentTest.choicesThatAnEarlierReleaseWouldMisreadHaveALaterFormat`.
