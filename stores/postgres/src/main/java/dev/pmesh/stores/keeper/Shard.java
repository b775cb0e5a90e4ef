package dev.pmesh.stores.keeper;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.stores.witness.RootsOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The three copies of a database, by name. */
public record Shard(List<Copy> copies) {
  public static final int COPIES = 3;
  private static final String NOTE = "copies";
  private static final int HEAP_MB = 64;

  public Shard {
    copies = copies.stream().sorted(Comparator.comparing(Copy::name)).toList();
    if (copies.size() != COPIES || copies.stream().map(Copy::name).distinct().count() != COPIES) {
      throw new IllegalArgumentException("a shard has three copies with three names: " + copies);
    }
  }

  /** The shard whose keeper has run in a folder, if one has. */
  public static Optional<Shard> notedIn(Path dir) throws IOException {
    Path file = dir.resolve(NOTE);
    return Files.exists(file)
        ? Optional.of(new Shard(Files.readAllLines(file).stream().map(Copy::parse).toList()))
        : Optional.empty();
  }

  /** Commands read the note while keepers start, so it is replaced whole. */
  void noteIn(Path dir) throws IOException {
    Path draft = dir.resolve(NOTE + ".new");
    List<String> lines = copies.stream().map(Copy::toString).toList();
    Files.write(draft, lines, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, dir.resolve(NOTE), ATOMIC_MOVE);
  }

  /** The server of one copy, which only its keeper may start. */
  public PostgresNode server(String name, Path dir, Credentials store) {
    Copy copy = copies.get(indexOf(name));
    return PostgresNode.of(name, dir, copy.host(), copy.port(), store);
  }

  /** How to run a server under its keeper, with the settings that it has now. */
  public Launch launch(PostgresNode server) {
    return launch(server, List.of());
  }

  /** The same, with the roots at these addresses as the witness of its disk. */
  public Launch launch(PostgresNode server, List<String> roots) {
    List<String> args = new ArrayList<>();
    args.addAll(List.of(server.name(), "" + server.dir(), "" + server.credentials().dir()));
    copies.forEach(copy -> args.add(copy.toString()));
    server.settings().forEach((setting, value) -> args.add(setting + "=" + value));
    List<String> options = List.of("-Xmn8m", "-XX:TieredStopAtLevel=1", RootsOption.of(roots));
    return Jvm.launch(server.name(), server.dir(), HEAP_MB, options, Keeper.class.getName(), args);
  }

  /** Whether that copy is the primary or has caught up with it, so that another may be lost. */
  public boolean isServing(String name, Credentials store) {
    return ask(indexOf(name), store).filter(copy -> copy.led() && copy.whole()).isPresent();
  }

  /** The primary, unless its keeper does not answer. */
  public Optional<Copy> primary(Credentials store) {
    return IntStream.range(0, COPIES)
        .mapToObj(index -> ask(index, store))
        .flatMap(Optional::stream)
        .filter(Standing::leads)
        .max(Comparator.comparingLong(Standing::term))
        .map(leader -> copies.get(leader.copy()));
  }

  int indexOf(String name) {
    return IntStream.range(0, COPIES)
        .filter(index -> copies.get(index).name().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(name + " is not among " + copies));
  }

  int third(int one, String other) {
    return COPIES - one - indexOf(other);
  }

  List<Integer> others(int index) {
    return List.of((index + 1) % COPIES, (index + 2) % COPIES);
  }

  private Optional<Standing> ask(int index, Credentials store) {
    try (Link link = new Link(this, index, store)) {
      return Optional.of(link.call(Request.ASK).standing());
    } catch (IOException down) {
      return Optional.empty();
    }
  }
}
