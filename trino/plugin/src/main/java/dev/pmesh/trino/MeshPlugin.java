package dev.pmesh.trino;

import com.google.auto.service.AutoService;
import dev.pmesh.trino.database.DatabaseConnector;
import dev.pmesh.trino.lake.LakeConnector;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.spi.Plugin;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.security.HeaderAuthenticatorFactory;
import io.trino.spi.security.SystemAccessControlFactory;
import java.util.List;
import java.util.Set;

/**
 * What Trino loads: two connectors, an access control and an authenticator. Each needs the others.
 */
@AutoService(Plugin.class)
public final class MeshPlugin implements Plugin {
  private final Node node = new Node();

  @Override
  public Iterable<ConnectorFactory> getConnectorFactories() {
    return List.of(
        new LakeConnector.Factory(node::engine, node.screens(), node::serve),
        new DatabaseConnector.Factory(node::engine));
  }

  /** The lake's statistics need these. So this plug-in takes the place of Iceberg's own. */
  @Override
  public Set<Class<?>> getFunctions() {
    return new IcebergPlugin().getFunctions();
  }

  @Override
  public Iterable<SystemAccessControlFactory> getSystemAccessControlFactories() {
    return List.of(new MeshAccessControl.Factory(node));
  }

  @Override
  public Iterable<HeaderAuthenticatorFactory> getHeaderAuthenticatorFactories() {
    return List.of(node.ticket());
  }
}
