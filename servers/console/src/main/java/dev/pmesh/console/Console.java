package dev.pmesh.console;

import com.google.common.net.HostAndPort;
import dev.pmesh.control.ControlNode;
import dev.pmesh.control.root.PreviewRoom;
import dev.pmesh.policy.Policy;
import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import org.eclipse.jetty.server.DetectorConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.server.handler.SizeLimitHandler;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/**
 * A control node's web port. It speaks HTTPS, and to its own machine plain HTTP as well, since a
 * browser does not trust a local cluster's authority.
 */
final class Console implements Closeable {
  private static final int THREADS = 24;
  private static final int CONNECTIONS = 256;

  private final Server server;
  private final Mesh mesh;

  private Console(Server server, Mesh mesh) {
    this.server = server;
    this.mesh = mesh;
  }

  /** Listens on the node's host. */
  static Console start(ControlNode node, int port) throws IOException {
    QueuedThreadPool threads = new QueuedThreadPool(THREADS, 2);
    threads.setName("pmesh-web");
    threads.setDaemon(true);
    Server server = new Server(threads);
    server.addConnector(connector(server, node, port));
    server.addBean(new NetworkConnectionLimit(CONNECTIONS, server));

    Mesh mesh = new Mesh(node);
    Sessions sessions = new Sessions(System::nanoTime);
    Router router = new Router(sessions);
    Page.addTo(router);
    sessions.addTo(router);
    new Monitoring(node).addTo(router);
    new PolicyApi(mesh, new PreviewRoom()).addTo(router);
    new ConsentApi(mesh).addTo(router);
    new AuditApi(mesh).addTo(router);
    // Twice the largest policy, for JSON's escapes.
    SizeLimitHandler limit = new SizeLimitHandler(2L * Policy.MAX_TEXT_LENGTH, -1);
    limit.setHandler(router);
    server.setHandler(limit);

    Console console = new Console(server, mesh);
    try {
      server.start();
    } catch (Exception e) {
      console.close();
      throw new IOException("cannot serve the console on port " + port + ": " + e.getMessage(), e);
    }
    return console;
  }

  private static ServerConnector connector(Server server, ControlNode node, int port) {
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(node.credentials().sslContext(anyone -> true));
    tls.setWantClientAuth(true);
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.addCustomizer(new SecureRequestCustomizer(false));
    HttpConnectionFactory plain = new HttpConnectionFactory(http);
    SslConnectionFactory secure = new SslConnectionFactory(tls, plain.getProtocol());
    ServerConnector connector =
        new ServerConnector(server, 1, 1, new DetectorConnectionFactory(secure), plain);
    String ownHost = HostAndPort.fromString(node.config().address()).getHost();
    connector.setHost(Objects.requireNonNullElse(node.config().listen(), ownHost));
    connector.setPort(port);
    return connector;
  }

  @Override
  public void close() throws IOException {
    try (mesh) {
      server.stop();
    } catch (Exception e) {
      throw new IOException("cannot stop the console", e);
    }
  }
}
