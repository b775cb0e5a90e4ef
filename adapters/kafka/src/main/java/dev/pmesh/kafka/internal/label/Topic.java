package dev.pmesh.kafka.internal.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Origin;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Subjects;
import dev.pmesh.policy.Verdict;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** A topic, with what the policy says of it looked up once a version. */
public final class Topic extends PerVersion<Topic.Rules, RuntimeException> {
  public static final String COMPACTED_RULE = Destination.COMPACTED_RULE;

  private static final String ERASED_RULE = "an erased member can have no records";

  public final String name;

  /** How the policy and the audit tell it from a table or a route of the same name. */
  public final String qualified;

  final byte[] nameBytes;
  public final Target target;
  public final Origin origin;

  /**
   * What one version says of it.
   *
   * @param source the label of everything in the topic, if the policy gives one
   * @param subject what names the member of each record, if anything does
   * @param aggregates whether a record may be an aggregate of its writer's members
   */
  public record Rules(
      String name,
      Destination destination,
      @Nullable Label source,
      Consent consent,
      @Nullable RecordSubject subject,
      boolean aggregates) {

    /** The label under which a record is read: its own, and the topic's. */
    public Label onRead(Label own, byte @Nullable [] key, Headers headers) {
      Label label = source == null ? own : own.join(source);
      if (subject != null && subject.isLeftToTheLabel(headers)) {
        Subjects kept = consent.again(own).subjects();
        return label
            .apartFromConsent()
            .about(kept.equals(Subjects.NOBODY) ? Subjects.UNKNOWN : kept);
      }
      if (consent.isUsed()) {
        boolean stands = source != null && (aggregates || subject != null);
        label = consent.again(stands ? Consent.covering(label, own) : label);
      }
      return onWrite(label, key, headers);
    }

    /** The label under which a record is checked. It is its member's, and its writer's others'. */
    public Label onWrite(Label writers, byte @Nullable [] key, Headers headers) {
      if (aggregates) {
        return consent.ofAggregates(name, writers);
      } else if (subject == null || subject.isLeftToTheLabel(headers)) {
        return writers.portable().singledOut();
      }
      return subject.by().equals(Consent.NONE)
          ? consent.ofSource(name, writers)
          : writers.about(subject.of(key, headers));
    }

    /** Those whose data a record holds beside its own member's. Readers cannot find these. */
    Subjects strangers(Label writers, byte @Nullable [] key, Headers headers) {
      return subject == null
              || !writers.subjects().hasMembers()
              || subject.by().equals(Consent.NONE)
              || subject.isLeftToTheLabel(headers)
          ? Subjects.NOBODY
          : writers.subjects().besides(subject.of(key, headers));
    }

    /** Whether a record's header says whose it is, and so has all its members. */
    public boolean leavesMembersToTheLabel(Headers headers) {
      return subject == null || subject.isLeftToTheLabel(headers);
    }

    /** What a commit can add to a record's label. */
    public Label stored(Label label) {
      return subject == null ? label : label.withoutSubjects();
    }

    /** What a record's header holds of a label. */
    Label stored(Label label, byte @Nullable [] key, Headers headers) {
      if (subject != null && subject.isLeftToTheLabel(headers)) {
        return label;
      }
      Subjects strangers = strangers(label, key, headers);
      return strangers.hasMembers() ? label.withoutSubjects().about(strangers) : stored(label);
    }

    /** The label under which the commit of records is checked. Their members were at the write. */
    public Label onCommit(Label deciders) {
      return subject == null ? deciders : deciders.apartFromConsent();
    }

    /** Whether any key here may be an erased member's. */
    public boolean hasErasures() {
      return subject != null && consent.hasErasures();
    }

    /**
     * Whether a record is an erased member's. A tombstone is not, as it tells readers to drop her.
     * In a topic with no entry it is hers if its label names her alone.
     */
    public boolean isErased(
        Label label, byte @Nullable [] key, byte @Nullable [] value, Headers headers) {
      if (!consent.hasErasures()) {
        return false;
      } else if (subject == null) {
        return !aggregates && value != null && consent.isErased(label.subjects());
      }
      return subject.isLeftToTheLabel(headers)
          ? consent.isErased(label.subjects())
          : value != null && subject.isErased(key, headers);
    }

    boolean survivesCompaction(Label label) {
      return destination.survivesCompaction(label);
    }

    public boolean takes(Label label) {
      return survivesCompaction(label) && destination.check(label) == Verdict.ALLOW;
    }
  }

  public Topic(String name, Gate gate) {
    this.name = name;
    this.nameBytes = name.getBytes(UTF_8);
    this.qualified = Qualifier.TOPIC.name(name);
    this.target = gate.target(qualified).asStore();
    this.origin = new Origin(qualified, List.of());
  }

  /** Checks a label that a zone writes here, under the policy that the gate has just given. */
  @CheckReturnValue
  public @Nullable Denial tryWrite(Gate gate, Policy policy, Zone zone, Label label) {
    if (!policy.knows(label)) {
      return gate.refuse(RefusedException.Reason.STALE_POLICY);
    }
    return under(policy).survivesCompaction(label)
        ? gate.trySend(policy, zone, label, target)
        : gate.reject(zone, label, target, COMPACTED_RULE);
  }

  /** Blocks a record of an erased member, and a batch's that would hold the others' data. */
  @CheckReturnValue
  public @Nullable Denial tryAdmit(
      Gate gate, Policy policy, Zone zone, Label label, ProducerRecord<byte[], byte[]> record) {
    Rules rules = under(policy);
    if (rules.isErased(label, record.key(), record.value(), record.headers())) {
      return gate.reject(zone, label, target, ERASED_RULE);
    }
    return rules.strangers(label, record.key(), record.headers()).hasMembers()
        ? gate.tryMix(zone, label, target)
        : null;
  }

  /** Checks a record that a zone writes under a label, as its own member's. */
  @CheckReturnValue
  public @Nullable Denial tryWrite(
      Gate gate, Policy policy, Zone zone, Label label, ProducerRecord<byte[], byte[]> record) {
    Label checked = under(policy).onWrite(label, record.key(), record.headers());
    Denial erased = tryAdmit(gate, policy, zone, checked, record);
    return erased != null ? erased : tryWrite(gate, policy, zone, checked);
  }

  /** Screens a record under the label that it is read with, against the topic and this service. */
  @CheckReturnValue
  public @Nullable Denial tryScreen(
      Gate gate, Policy policy, Label label, ConsumerRecord<byte[], byte[]> record) {
    Denial denial = null;
    if (under(policy).destination().check(label) != Verdict.ALLOW) {
      denial = gate.tryScreen(label, target, qualified, LabelReader.reference(record));
    }
    if (denial == null && gate.self().under(policy).check(label) != Verdict.ALLOW) {
      denial = gate.tryScreen(label, gate.self(), qualified, LabelReader.reference(record));
    }
    if (denial == null
        && under(policy).isErased(label, record.key(), record.value(), record.headers())) {
      denial =
          gate.reject(qualified, gate.self().name(), ERASED_RULE, LabelReader.reference(record));
    }
    return denial;
  }

  @Override
  protected Rules lookUp(Policy policy) {
    String by = policy.consent().subject(qualified).orElse(null);
    boolean aggregates = Consent.AGGREGATES.equals(by);
    return new Rules(
        qualified,
        policy.destination(qualified),
        policy.source(Qualifier.TOPIC, name).orElse(null),
        policy.consent(),
        by == null || aggregates ? null : new RecordSubject(policy.consent(), by),
        aggregates);
  }
}
