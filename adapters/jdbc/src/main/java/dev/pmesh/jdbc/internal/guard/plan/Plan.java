package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.base.Suppliers;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement, analysed under one schema. It holds no decision, so it outlives policies. One that
 * is of neither subclass is a MERGE or has writes inside WITH, all of which are {@link #indirect}.
 */
public class Plan {
  private final Analysis analysis;
  private final Footprint footprint;
  private final @Nullable IndirectWrites indirect;
  private final Supplier<Sql> bare;
  private final Map<Form, Plan> forms = new ConcurrentHashMap<>();

  /** The records of its copies that are not known to be committed. A restore ends all plans. */
  final Supplier<List<CopyRecords.Due>> unrecorded =
      Suppliers.memoize(() -> new CopyOnWriteArrayList<>(CopyRecords.of(this)));

  /** Weak, so that a plan which is out of use keeps no earlier version's choices. */
  volatile WeakReference<ConsentFilter.Screens> screens = new WeakReference<>(null);

  /** A mere hint: how many runs are to go without a {@link Census}, as the last was too large. */
  public int restFromCensus;

  /** A way to rewrite a plan. Equal ones give equal plans. */
  interface Form {
    Plan of(Plan plan);
  }

  public Plan(Analysis analysis, Footprint footprint, @Nullable IndirectWrites indirect) {
    this.analysis = analysis;
    this.footprint = footprint;
    this.indirect = indirect;
    this.bare = Suppliers.memoize(() -> analysis.render(Rewrite.NONE));
  }

  public Analysis analysis() {
    return analysis;
  }

  public Footprint footprint() {
    return footprint;
  }

  /** Null unless it writes, or has triggers read, more than its own text says. */
  public @Nullable IndirectWrites indirect() {
    return indirect;
  }

  /** The statement with nothing of the guard's. */
  public Sql bare() {
    return bare.get();
  }

  /** The same in another form, which is kept for as long as this is. */
  public Plan in(Form form) {
    return forms.computeIfAbsent(form, first -> form.of(this));
  }

  public boolean writes() {
    return analysis.write() != null || analysis.kind() == Kind.COMPOUND;
  }

  /** With all that its triggers and cascades read. */
  public Footprint reach() {
    return indirect == null ? footprint : indirect.footprint();
  }

  /** All of each table that it may write. */
  public List<Input> written() {
    return indirect == null ? List.of() : indirect.written();
  }

  /** Whether its result is the same whatever the tables hold. */
  public boolean isBlind() {
    return false;
  }

  /** The most columns that the caller sees. The guard adds none to a query about the schema. */
  public int width() {
    return analysis.kind() == Kind.SCHEMA_QUERY ? Limits.COLUMNS : analysis.outputs().size();
  }

  public boolean isQueryOfNoTable() {
    return footprint.inputs().isEmpty()
        && footprint.views().isEmpty()
        && !analysis.advisory()
        && (analysis.kind() == Kind.SELECT || analysis.kind() == Kind.SCHEMA_QUERY);
  }
}
