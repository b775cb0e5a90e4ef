package dev.pmesh.stores.postgres;

import com.sun.security.auth.module.UnixSystem;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whom the server runs as. PostgreSQL refuses to run as root, yet its folder may lie where only
 * root can go.
 */
enum ServerUser {
  SELF(),

  /** Root without its capabilities, in a user namespace where it appears as nobody. */
  NAMESPACE("unshare", "--user"),

  /** For containers that forbid user namespaces. */
  NOBODY(
      "setpriv",
      "--reuid=65534",
      "--regid=65534",
      "--clear-groups",
      "--inh-caps=+dac_override",
      "--ambient-caps=+dac_override");

  private final String prefix;

  ServerUser(String... prefix) {
    this.prefix = String.join(" ", prefix);
  }

  static ServerUser choose() {
    if (new UnixSystem().getUid() != 0) {
      return SELF;
    }
    try {
      Programs.run(NAMESPACE.command(List.of("true")));
      return NAMESPACE;
    } catch (IllegalStateException | UncheckedIOException forbidden) {
      return NOBODY;
    }
  }

  List<String> command(List<String> command) {
    return this == SELF
        ? command
        : Stream.concat(Stream.of(prefix.split(" ", -1)), command.stream()).toList();
  }

  /** Hands over files that this process made. */
  void own(Path tree) {
    if (this == NOBODY) {
      Programs.run(List.of("chown", "-R", "65534:65534", tree.toString()));
    }
  }
}
