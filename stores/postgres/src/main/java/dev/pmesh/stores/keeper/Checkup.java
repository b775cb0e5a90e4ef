package dev.pmesh.stores.keeper;

import dev.pmesh.stores.health.Health;
import dev.pmesh.stores.health.Starvation;
import dev.pmesh.stores.keeper.Request.Reply;
import java.io.IOException;
import java.util.function.Supplier;

/** Keeps asking one peer whether it is well. */
record Checkup(Link link, Supplier<Request> question, Health health, Starvation starvation)
    implements Runnable {
  @Override
  public void run() {
    while (true) {
      try {
        long sent = Keeper.millis();
        Reply reply = link.call(question.get());
        boolean well = reply.seat().equals(Reply.WELL);
        health.answeredBy(reply.standing().copy(), Keeper.millis() - sent, well);
        starvation.heard(reply.standing().copy(), reply.shortfall());
      } catch (IOException down) {
        // It then counts as unwell.
      }
      Keeper.pause(Health.ASK_MILLIS);
    }
  }
}
