package dev.pmesh.promisecheck.client;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.exits.FileSink;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import io.grpc.Context;
import java.util.SplittableRandom;

/** The service in the middle: it joins more data to what it gets, and passes the result on. */
record Relay(Service service, Calls calls, FileSink log, AppLog appLog, StockExits exits) {
  void pass(Payload got) {
    SplittableRandom random = new SplittableRandom(got.id());
    int more = Rules.draw(random);
    service.read(more);
    Payload data = Payload.of(got.truth() | more);
    // The onward call outlives the one that brought the data, so it must not be cancelled with it.
    Context.current()
        .fork()
        .run(
            () -> {
              switch (random.nextInt(5)) {
                case 0 -> calls.send(Rules.ADS, data);
                case 1 -> calls.send(Rules.MATCH, data);
                case 2 -> declassify(data);
                default -> write(data);
              }
            });
    if (random.nextInt(10) == 0) {
      appLog.mention(data, random);
    }
    // About 25 a second at any rate, which is often enough for a stall to show.
    if (random.nextInt(service.site().rate()) < 200) {
      exits.spill(data, random);
    }
  }

  void write(Payload data) {
    try {
      log.writeLine(data.text());
      service.recorder().add(Kind.ACKED, Hop.FILE, Rules.LOG, data, data.sent(), "");
    } catch (RuntimeException e) {
      service.failed(Hop.FILE, Rules.LOG, data, e);
    }
  }

  private void declassify(Payload data) {
    String request = Zone.current().id();
    try {
      service
          .enforcer()
          .declassify(
              Rules.DECLASSIFIER,
              () -> {
                service
                    .recorder()
                    .add(
                        Kind.DECLASSIFIED,
                        Hop.NONE,
                        Rules.DECLASSIFIER,
                        data,
                        data.sent(),
                        request);
                calls.send(Rules.ADS, Payload.of((data.truth() & ~Rules.PRECISE) | Rules.COARSE));
                return true;
              });
    } catch (RuntimeException e) {
      service.failed(Hop.NONE, Rules.DECLASSIFIER, data, e);
    }
  }
}
