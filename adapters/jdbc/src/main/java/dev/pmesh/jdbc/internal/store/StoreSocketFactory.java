package dev.pmesh.jdbc.internal.store;

import dev.pmesh.protocol.tls.Role;

/** Shows a mesh certificate, and accepts only a store's. The driver makes one by its name. */
public final class StoreSocketFactory extends MeshSocketFactory {
  public StoreSocketFactory(String credentialsDir) {
    super(credentialsDir, credentialsDir, peer -> peer.role() == Role.STORE);
  }
}
