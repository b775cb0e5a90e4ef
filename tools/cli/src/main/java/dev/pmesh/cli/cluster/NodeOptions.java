package dev.pmesh.cli.cluster;

import dev.pmesh.protocol.tls.Credentials;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A mixin with what every store node needs. */
final class NodeOptions {
  @Option(names = "--dir", required = true, description = "The folder for its data and its log.")
  private Path dir;

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "A store's ca.pem, cert.pem and key.pem, issued for its host.")
  private Path credentials;

  Path dir() {
    return dir;
  }

  Credentials credentials() {
    return Credentials.load(credentials);
  }
}
