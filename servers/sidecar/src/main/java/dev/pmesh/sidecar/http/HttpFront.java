package dev.pmesh.sidecar.http;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.Rejections;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import jakarta.servlet.ServletException;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.apache.catalina.Context;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.connector.Connector;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.startup.Tomcat;
import org.apache.catalina.valves.ValveBase;
import org.apache.tomcat.util.net.SSLHostConfig;
import org.apache.tomcat.util.net.SSLHostConfigCertificate;
import org.apache.tomcat.util.net.SSLUtil;

/** Where the mesh calls the program over HTTP: a Tomcat with the {@link MeshFilter}. */
public final class HttpFront implements Closeable {
  /** Tomcat's messages quote requests and headers. A logger that nobody holds loses its level. */
  private static final List<Logger> SILENCED =
      Stream.of("catalina", "coyote", "tomcat")
          .map(part -> Logger.getLogger("org.apache." + part))
          .toList();

  /** Each has a thread, and a long poll keeps that. */
  private static final int MAX_REQUESTS = 2000;

  private final Tomcat tomcat = new Tomcat();
  private final Connector connector = new Connector();
  private final Path base = Files.createTempDirectory("pmesh-sidecar");

  /** Listens on an address, for the program's server on a port of loopback. */
  public HttpFront(
      Enforcer enforcer, Program program, Owner owner, InetSocketAddress address, int port)
      throws IOException {
    tomcat.setBaseDir(base.toString());
    SILENCED.forEach(logger -> logger.setLevel(Level.OFF));
    listen(address, enforcer.credentials());
    Forwarder forwarder = new Forwarder(program, owner, port);
    Context root = tomcat.addContext("", null);
    tomcat.getEngine().getPipeline().addValve(new Rejections());
    root.getPipeline().addValve(new AllPaths());
    root.addServletContainerInitializer(
        (classes, context) -> {
          new MeshFilter(enforcer).register(context);
          context.addServlet("program", forwarder).addMapping("/*");
        },
        null);
    try {
      tomcat.start();
    } catch (LifecycleException e) {
      deleteBase();
      throw new IOException("cannot listen on " + address, e);
    }
  }

  /** Tomcat keeps /WEB-INF and /META-INF to itself, by a path that the forwarder does not use. */
  private static final class AllPaths extends ValveBase {
    @Override
    public void invoke(Request request, Response response) throws IOException, ServletException {
      request.getRequestPathMB().setString("/");
      getNext().invoke(request, response);
    }
  }

  private void listen(InetSocketAddress address, Credentials own) {
    SSLHostConfig host = new SSLHostConfig();
    host.setCertificateVerification("required");
    var identity = new SSLHostConfigCertificate(host, SSLHostConfigCertificate.Type.UNDEFINED);
    identity.setSslContext(
        SSLUtil.createSSLContext(
            own.sslContext(anyone -> true), own.keyManager(), own.trustManager()));
    host.addCertificate(identity);
    connector.addSslHostConfig(host);
    connector.setSecure(true);
    connector.setPort(address.getPort());
    connector.setThrowOnFailure(true);
    // The path is the program's to judge.
    connector.setURIEncoding("ISO-8859-1");
    connector.setAllowTrace(true);
    connector.setEncodedSolidusHandling("passthrough");
    connector.setEncodedReverseSolidusHandling("passthrough");
    Map.of(
            "address",
            address.getHostString(),
            "SSLEnabled",
            "true",
            "maxKeepAliveRequests",
            "-1",
            "relaxedQueryChars",
            "[]",
            "maxHttpHeaderSize",
            Integer.toString(HttpLine.LIMITS.getMaxLineLength()),
            "maxThreads",
            Integer.toString(MAX_REQUESTS),
            "minSpareThreads",
            "2")
        .forEach(connector::setProperty);
    tomcat.setConnector(connector);
  }

  public int port() {
    return connector.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    try {
      tomcat.stop();
      tomcat.destroy();
    } catch (LifecycleException e) {
      throw new IOException(e);
    } finally {
      deleteBase();
    }
  }

  private void deleteBase() throws IOException {
    MoreFiles.deleteRecursively(base, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
