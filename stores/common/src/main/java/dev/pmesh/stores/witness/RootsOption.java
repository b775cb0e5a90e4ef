package dev.pmesh.stores.witness;

import com.google.common.base.Splitter;
import java.util.List;

/** How a store's JVM is told where the roots are. */
public final class RootsOption {
  private static final String PROPERTY = "pmesh.roots";

  private RootsOption() {}

  public static String of(List<String> roots) {
    return "-D" + PROPERTY + "=" + String.join(",", roots);
  }

  /** The addresses that this JVM was given. */
  public static List<String> given() {
    return Splitter.on(',').omitEmptyStrings().splitToList(System.getProperty(PROPERTY, ""));
  }
}
