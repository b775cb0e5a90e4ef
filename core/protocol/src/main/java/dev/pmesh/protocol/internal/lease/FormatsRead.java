package dev.pmesh.protocol.internal.lease;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Formats;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Which formats a process reads.
 *
 * @param announced its newest version of each format that it reads beyond the baseline
 */
public record FormatsRead(ImmutableSortedMap<String, Integer> announced) {
  /** Of a process that announces nothing. */
  public static final FormatsRead BASELINE = new FormatsRead(ImmutableSortedMap.of());

  public static final FormatsRead THIS_BUILD = ofThisBuild();

  /** How each refusal begins. */
  public static final String REFUSAL = "this build is too old for the mesh: ";

  private static final Pattern ENTRY = Pattern.compile("([a-z0-9-]{1,40})=([0-9]{1,6})");
  private static final int MOST_ENTRIES = 100;

  private static FormatsRead ofThisBuild() {
    var beyond = ImmutableSortedMap.<String, Integer>naturalOrder();
    for (Format format : Format.values()) {
      if (format.newest() > format.baseline()) {
        beyond.put(format.id(), format.newest());
      }
    }
    return new FormatsRead(beyond.buildOrThrow());
  }

  /** Reads a {@link #text}. What is malformed is left out, so its process counts as older. */
  public static FormatsRead parse(String text) {
    Map<String, Integer> found = new TreeMap<>();
    for (String part : Splitter.on(',').limit(MOST_ENTRIES).split(text)) {
      Matcher entry = ENTRY.matcher(part);
      if (entry.matches()) {
        found.merge(entry.group(1), Integer.valueOf(entry.group(2)), Math::min);
      }
    }
    return new FormatsRead(ImmutableSortedMap.copyOf(found));
  }

  /** Such as {@code choices=3,kafka-header=4}. */
  public String text() {
    return announced.entrySet().stream().map(Object::toString).collect(Collectors.joining(","));
  }

  /** Without the formats that are no concern of this role. */
  public FormatsRead as(Role role) {
    return new FormatsRead(
        ImmutableSortedMap.copyOf(Maps.filterKeys(announced, id -> concerns(id, role))));
  }

  /** In doubt it does: the format may be of a later build. */
  public static boolean concerns(String format, Role role) {
    return Format.withId(format).map(known -> known.isReadBy(role)).orElse(true);
  }

  public int version(String format) {
    Integer own = announced.get(format);
    return own != null ? own : Format.withId(format).map(Format::baseline).orElse(0);
  }

  /** Why a process that reads these has no place in the mesh. Empty if it has one. */
  public Optional<String> refusal(Role role, Formats inUse) {
    String lacking =
        inUse.getRequiredMap().entrySet().stream()
            .filter(need -> concerns(need.getKey(), role))
            .filter(need -> version(need.getKey()) < need.getValue())
            .sorted(Map.Entry.comparingByKey())
            .map(
                need ->
                    "it reads the format %s up to version %d, and version %d is in use"
                        .formatted(need.getKey(), version(need.getKey()), need.getValue()))
            .collect(Collectors.joining("; "));
    return lacking.isEmpty() ? Optional.empty() : Optional.of(REFUSAL + lacking + ". Upgrade it.");
  }
}
