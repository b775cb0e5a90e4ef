package dev.pmesh.query.wire;

import dev.pmesh.jdbc.internal.store.MeshSocketFactory;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;

/** Shows a mesh certificate, and accepts only one service's. The driver makes one by its name. */
public final class EngineSocketFactory extends MeshSocketFactory {
  public EngineSocketFactory(String argument) {
    super(
        argument,
        argument.substring(argument.indexOf('\n') + 1),
        new Identity(Role.SERVICE, argument.substring(0, argument.indexOf('\n')))::equals);
  }

  public static String argument(String engine, Credentials credentials) {
    return engine + "\n" + credentials.dir();
  }
}
