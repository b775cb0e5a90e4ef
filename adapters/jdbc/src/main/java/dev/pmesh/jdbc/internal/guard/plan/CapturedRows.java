package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.internal.store.ChangeCapture;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Written rows as the sink gets them that stands for a table's {@link ChangeCapture}. The log has
 * the whole row, whichever columns were set, and its reader goes by no label and no member's
 * choice.
 *
 * @param qualified the table's name with its database
 * @param whole null for a table that is yet to be made
 * @param stored the label that they are written with
 */
public record CapturedRows(String sink, String qualified, @Nullable Input whole, Label stored) {
  /** Null unless the table was captured when that was last asked. */
  public static @Nullable CapturedRows of(Input whole, Label stored) {
    Table table = whole.table();
    return table.capture().columns(table).isEmpty()
        ? null
        : new CapturedRows(
            table.capture().sinkOf(table.name()),
            table.qualifiedName(),
            whole,
            stored.subjects().hasMembers()
                ? stored.withoutSubjects().about(Subjects.MIXED)
                : stored.anonymous());
  }

  public Label label(Policy policy) throws SQLException {
    Label row = stored;
    String subject = policy.consent().subject(qualified).orElse("");
    if (whole != null) {
      Table table = whole.table();
      List<String> columns = table.capture().columns(table).orElse(List.of());
      row = whole.held(policy, stored).join(table.source(policy, columns));
      subject = table.subject(policy).orElse("");
    }
    Label label = row.withoutSubjects();
    if (subject.equals(Consent.NONE) || subject.equals(Consent.AGGREGATES)) {
      return Whose.nobodys(policy, label);
    }
    boolean personal =
        policy.consent().isUsed() && (!subject.isEmpty() || row.subjects().hasMembers());
    return personal ? label.about(Subjects.UNKNOWN) : label;
  }

  public boolean hasSink(Policy policy) {
    return policy
        .rules()
        .entryFor(sink)
        .filter(it -> it.startsWith(ChangeCapture.SINKS))
        .isPresent();
  }

  /** Whether they may be written, maybe only observed. Nothing is audited. */
  public boolean mayPass(Policy policy) throws SQLException {
    Label label = label(policy);
    return hasSink(policy)
        ? policy.destination(sink).asExit().letsThrough(label)
        : label.equals(Label.PUBLIC);
  }
}
