package dev.pmesh.trino;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@code etc/pmesh.properties} says on each node.
 *
 * @param listen where the coordinator's door takes clients
 * @param door how workers reach that
 * @param coordinator Trino's own port on the coordinator
 * @param publicCatalogs those of other connectors that hold no labelled data, and may be read
 */
record Settings(
    Path credentials,
    List<String> control,
    HostAndPort listen,
    HostAndPort door,
    URI coordinator,
    Set<String> publicCatalogs) {
  private static final Path FILE = Path.of("etc", "pmesh.properties");
  private static final Splitter LIST = Splitter.on(',').trimResults().omitEmptyStrings();

  static Settings read() {
    Properties all = new Properties();
    try (Reader in = Files.newBufferedReader(FILE)) {
      all.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + FILE.toAbsolutePath(), e);
    }
    String listen = take(all, "listen", null);
    Settings settings =
        new Settings(
            Path.of(take(all, "credentials", null)),
            LIST.splitToList(take(all, "control", null)),
            HostAndPort.fromString(listen),
            HostAndPort.fromString(take(all, "door", listen)),
            URI.create(take(all, "coordinator", null)),
            Set.copyOf(LIST.splitToList(take(all, "public-catalogs", ""))));
    Preconditions.checkArgument(all.isEmpty(), "%s has unknown keys: %s", FILE, all.keySet());
    return settings;
  }

  private static String take(Properties all, String key, @Nullable String usual) {
    String value = all.remove(key) instanceof String given ? given.strip() : usual;
    if (value == null) {
      throw new IllegalArgumentException(FILE + " lacks the key " + key);
    }
    return value;
  }
}
