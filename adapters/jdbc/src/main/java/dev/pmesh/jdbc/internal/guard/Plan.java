package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement, analysed and ready to run. */
sealed interface Plan permits ReadPlan, WritePlan, CompoundPlan, Untraced.Result {
  Analysis analysis();

  Footprint footprint();

  default boolean writes() {
    return this instanceof WritePlan;
  }

  /** Null unless it writes, or has triggers read, more than its own text says. */
  default @Nullable Ripples ripples() {
    return null;
  }

  /** With all that its triggers and cascades read. */
  default Footprint reach() {
    Ripples ripples = ripples();
    return ripples == null ? footprint() : ripples.footprint();
  }

  /** All of each table that it may write. */
  default List<Input> written() {
    Ripples ripples = ripples();
    return ripples == null ? List.of() : ripples.written();
  }

  /** Whether its result is the same whatever the tables hold. */
  default boolean isBlind() {
    return false;
  }

  /** The most columns that the caller sees. The guard adds none to a query about the schema. */
  default int width() {
    Analysis analysis = analysis();
    return analysis.kind() == Analysis.Kind.SCHEMA_QUERY
        ? Limits.COLUMNS
        : analysis.outputs().size();
  }

  default boolean isQueryOfNoTable() {
    Analysis.Kind kind = analysis().kind();
    return footprint().inputs().isEmpty()
        && footprint().views().isEmpty()
        && !analysis().advisory()
        && (kind == Analysis.Kind.SELECT || kind == Analysis.Kind.SCHEMA_QUERY);
  }
}
