package dev.pmesh.trino;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.trino.door.Coordinator;
import dev.pmesh.trino.door.Door;
import dev.pmesh.trino.door.Ticket;
import dev.pmesh.trino.lake.Lake;
import dev.pmesh.trino.lake.LakeErasure;
import dev.pmesh.trino.lake.ScreenClient;
import dev.pmesh.trino.query.Engine;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The plug-in in one of Trino's processes. Only a coordinator has an enforcer and a door. */
final class Node {
  private final Supplier<Settings> settings = Suppliers.memoize(Settings::read);
  private final Supplier<Credentials> credentials =
      Suppliers.memoize(() -> Credentials.load(settings().credentials()));
  private final Supplier<Engine> engine = Suppliers.memoize(this::join);
  private final Ticket ticket = new Ticket();
  private final ScreenClient screens = new ScreenClient(credentials, () -> settings().door());
  private volatile @Nullable Lake lake;
  private @Nullable Door door;

  Settings settings() {
    return settings.get();
  }

  Engine engine() {
    return engine.get();
  }

  Ticket ticket() {
    return ticket;
  }

  ScreenClient screens() {
    return screens;
  }

  void serve(Lake only) {
    Preconditions.checkState(lake == null, "only one catalog may use the connector pmesh_lake");
    lake = only;
  }

  private Engine join() {
    Agent.doWithout();
    return new Engine(Enforcer.connect(settings().credentials(), settings().control()));
  }

  /** Catalogs are loaded by now. */
  synchronized void open() throws IOException {
    Coordinator coordinator = new Coordinator(settings().coordinator(), ticket);
    Lake served = lake;
    door =
        new Door(
            settings().listen(),
            engine(),
            coordinator,
            served == null ? null : new LakeErasure(engine(), served, coordinator::run));
  }

  synchronized void close() {
    if (door != null) {
      door.close();
      engine().enforcer().close();
    }
  }
}
