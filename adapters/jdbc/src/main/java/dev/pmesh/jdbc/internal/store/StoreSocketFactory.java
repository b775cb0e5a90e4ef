package dev.pmesh.jdbc.internal.store;

import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.util.function.Predicate;

/** Shows a mesh certificate, and accepts only a store's. The driver makes one by its name. */
public final class StoreSocketFactory extends MeshSocketFactory {
  public static final Predicate<Identity> ACCEPTED = peer -> peer.role() == Role.STORE;

  public StoreSocketFactory(String credentialsDir) {
    super(credentialsDir, credentialsDir, ACCEPTED);
  }
}
