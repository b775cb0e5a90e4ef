package dev.pmesh.tidewell.plan;

import java.util.Locale;

/** What protects the data in a run. */
public enum Side {
  /** Nothing. */
  BASELINE,
  /** The mesh. */
  GUARDED,
  /** What a company would assemble in place of the mesh. */
  PEER;

  /** Its name in a result. */
  public String title() {
    return name().toLowerCase(Locale.ROOT);
  }
}
