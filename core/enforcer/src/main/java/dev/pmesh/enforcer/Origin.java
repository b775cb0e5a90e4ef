package dev.pmesh.enforcer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What was read of a table, for the counts of flows. Adapters keep one a statement. */
public final class Origin {
  private final String name;
  private final List<String> through;
  private final int hash;

  /**
   * Names it.
   *
   * @param through every other name in a policy's {@code sources} that would label this read
   */
  public Origin(String name, List<String> through) {
    this.name = name;
    this.through = through.stream().distinct().sorted().toList();
    this.hash = name.hashCode() * 31 + this.through.hashCode();
  }

  String name() {
    return name;
  }

  List<String> through() {
    return through;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Origin origin
        && hash == origin.hash
        && name.equals(origin.name)
        && through.equals(origin.through);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
