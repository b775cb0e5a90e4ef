package dev.pmesh.trino.server;

import io.trino.server.Server;

/** Starts stock Trino, whose own launcher is not on Maven Central. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    new Server().start(Server.class.getPackage().getImplementationVersion());
  }
}
