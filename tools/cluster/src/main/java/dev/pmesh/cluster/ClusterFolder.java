package dev.pmesh.cluster;

import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.keeper.Copy;
import dev.pmesh.stores.keeper.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The folder where one machine keeps its share of a cluster. */
public record ClusterFolder(Path dir) {
  public ClusterFolder {
    dir = dir.toAbsolutePath();
  }

  public Path authorityDir() {
    return dir.resolve("authority");
  }

  public Authority authority() {
    require(Authority.existsIn(authorityDir()));
    return Authority.open(authorityDir());
  }

  /** Where a node keeps its data and its log. */
  public Path nodeDir(Place node) {
    return dir.resolve("nodes").resolve(node.name());
  }

  public boolean hasTopology() {
    return Files.exists(topologyFile());
  }

  public Topology topology() {
    require(hasTopology());
    return JsonFiles.read(topologyFile(), Topology.class);
  }

  /** The addresses of a shard's servers, also if it has since been given three copies. */
  public List<String> shard(int index) {
    List<String> planned = topology().shard(index);
    return laterCopies(index)
        .map(shard -> shard.copies().stream().map(Copy::address).toList())
        .orElse(planned);
  }

  /** The three copies to which a shard of one or two servers was moved. */
  Optional<Shard> laterCopies(int index) {
    Topology topology = topology();
    return topology.copies(index).isPresent()
        ? Optional.empty()
        : topology.group(Kind.DATABASE, index).stream()
            .flatMap(server -> keptAs(server).stream())
            .findFirst();
  }

  /** The shard whose keeper has run in a server's folder. */
  Optional<Shard> keptAs(Place server) {
    try {
      return Shard.notedIn(nodeDir(server));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public List<String> controlAddresses() {
    return topology().controlAddresses();
  }

  /** Takes a copy of the authority that all machines of a cluster share. */
  public void copyAuthority(Path source) {
    Authority.copy(source, authorityDir());
  }

  /**
   * The same for a run that starts and ends all its enforcers itself, so that its first policy need
   * not wait for earlier ones.
   */
  public void adoptAuthority(Path source) {
    copyAuthority(source);
    authority().vouchUnused();
  }

  /** The credentials of the cluster's own admin, auditor or operator. */
  public Credentials credentials(Role role) {
    return credentials(new Identity(role, role.unit()));
  }

  /** Credentials for an identity, which the cluster's authority issues and renews as needed. */
  public Credentials credentials(Identity identity, String... hosts) {
    String name = URLEncoder.encode(identity.name(), StandardCharsets.UTF_8);
    Path folder = dir.resolve("credentials").resolve(identity.role().unit() + "-" + name);
    return Files.exists(folder.resolve("cert.pem")) && !Files.isReadable(authorityKey())
        ? Credentials.load(folder)
        : authority().keepIssued(identity, folder, hosts);
  }

  private Path authorityKey() {
    return authorityDir().resolve("ca-key.pem");
  }

  void prepare(Topology topology) {
    if (hasTopology() && !topology().equals(topology)) {
      throw new IllegalArgumentException(dir + " holds a cluster with another topology");
    }
    if (topology.shape().hosts().size() > 1 && !Authority.existsIn(authorityDir())) {
      throw new IllegalArgumentException(
          "machines must share an authority: make one with 'pmesh cert', and give --authority");
    }
    try {
      Files.createDirectories(dir);
      if (!hasTopology()) {
        Files.write(newMark(), new byte[0]);
        Files.write(unfoundedMark(), new byte[0]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Authority.open(authorityDir());
    JsonFiles.write(topologyFile(), topology);
  }

  /** Whether its databases have yet to be made, so that a folder without data is no loss. */
  boolean isNew() {
    return Files.exists(newMark());
  }

  Path newMark() {
    return dir.resolve("new");
  }

  void noteDatabasesMade() {
    remove(newMark());
  }

  /** Whether its roots have never been told to found a control plane. */
  boolean isUnfounded() {
    return Files.exists(unfoundedMark());
  }

  void noteFounded() {
    remove(unfoundedMark());
  }

  /** Not the mark of the databases, which an operator may put back to get an empty one. */
  private Path unfoundedMark() {
    return dir.resolve("unfounded");
  }

  private void remove(Path mark) {
    try (FileChannel folder = FileChannel.open(dir)) {
      Files.deleteIfExists(mark);
      folder.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path topologyFile() {
    return dir.resolve("cluster.json");
  }

  private void require(boolean found) {
    if (!found) {
      throw new IllegalArgumentException(
          "no cluster in " + dir + ": run 'pmesh up', or give --control and --credentials");
    }
  }
}
