# A new producer waits for a frozen broker

**Found by** an independent tester (a model).

**How it showed.** One broker of three was frozen and long since fenced. The first send of a new producer with no `transactional.id` took 5.1 to 6.2 s in 4 of 15 tries, 1 of 15 and 6 of 43, and in 5 of 15 when repeated. With no freeze it took at most 1.1 s. Nothing is lost.

**Cause.** `KafkaProducer`'s constructor starts the sender thread, which at once asks any bootstrap address for a producer id. `SilentBrokers.leftBy` replaces the sender's network client only after that. By then the thread can be in `NetworkClientUtils.awaitReady`, which holds the original client as an argument until `request.timeout.ms` has passed. The stack of a waiting sender shows `awaitReady` calling `NetworkClient.poll` with no `SilentBrokers` between them.

**Wrong guess.** That `SilentBootstrap` leaves the silent connection open when metadata comes from another address, and should close it then. It is not called at all during this wait.

**Fix.** The network client is not safe for threads, so `leftBy` cannot close the connection itself. It wraps that client's metadata updater, which each poll calls on the sender's thread, and so tries the other addresses from inside the wait.
That is undone at the first poll through the usual wrapper, so later sends pay nothing. A first send can still wait the second after which the others are tried.

**That fix missed a case,** and its own test then hung for good in a full run. The sender's first poll can reach the broker that answers, and only then does it begin to wait for a silent address. The brokers were known before any look, so nothing ended that wait.
And a poll that had closed the connection could still sleep for minutes. Now each poll from inside leaves all addresses once the brokers are known, and takes at most 0.1 s. `theWaitForASilentAddressEndsIfTheBrokersAreAlreadyKnown` shows it.

**Not explained.** In the repeat, the very first producer took 31 s, and a sender was seen in the pause between retries of a request. That may be another cause, such as a broker that has no block of producer ids yet and asks the frozen node for one.

**Tests.** `SilentBootstrapTest.soDoesOneThatAlreadyWaitsForItsId`, which was expected to fail, and `oneThatAlreadyWaitsForItsIdSendsThroughTheBrokerThatAnswers`.
