package dev.pmesh.protocol.internal.link;

import com.google.common.base.Splitter;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.wire.StampedChoice;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** A member's choice in messages, and in the audit. */
public final class StampedChoices {
  /** The most in one request, and so in one edition. */
  public static final int LARGEST_BATCH = 20_000;

  /**
   * The order in which one member's choices take effect, whenever they arrive. So a repeated or
   * late one undoes nothing, and the audit's records give the same result as the roots' log.
   */
  public static final Comparator<StampedChoice> ORDER =
      Comparator.comparingLong(StampedChoice::getStamp).thenComparing(StampedChoice::getAction);

  public static final String MEMBER = "member:";

  /** The stamp, and in hexadecimal the lineage within which it counts and the id's check. */
  private static final Splitter REFERENCE = Splitter.on('@');

  private StampedChoices() {}

  public static StampedChoice of(Choice choice, long stamp) {
    return StampedChoice.newBuilder()
        .setMember(choice.member())
        .setAction(StampedChoice.Action.valueOf(choice.action().name()))
        .setPurpose(choice.purpose())
        .setStamp(stamp)
        .setCheck(choice.check())
        .build();
  }

  /** What {@link #event} recorded. */
  public static StampedChoice of(AuditEvent event) {
    String[] words = event.rule().split(" ", 2);
    return StampedChoice.newBuilder()
        .setMember(Long.parseUnsignedLong(event.destination().substring(MEMBER.length())))
        .setAction(StampedChoice.Action.valueOf(words[0].toUpperCase(Locale.ROOT)))
        .setPurpose(words.length > 1 ? words[1] : "")
        .setStamp(Long.parseLong(REFERENCE.splitToList(event.reference()).get(0)))
        .setCheck(hexadecimal(event, 2).orElse(0L))
        .build();
  }

  /**
   * The choice without its stamp.
   *
   * @throws IllegalArgumentException if it has no action
   */
  public static Choice plain(StampedChoice stamped) {
    var action = Choice.Action.valueOf(stamped.getAction().name());
    return new Choice(stamped.getMember(), action, stamped.getPurpose(), stamped.getCheck());
  }

  /** The control plane that recorded a choice. Records of earlier releases do not say. */
  public static Optional<Long> lineage(AuditEvent event) {
    return hexadecimal(event, 1);
  }

  private static Optional<Long> hexadecimal(AuditEvent event, int position) {
    return REFERENCE
        .splitToStream(event.reference())
        .skip(position)
        .findFirst()
        .map(hex -> Long.parseUnsignedLong(hex, 16));
  }

  /** The others, withdrawals and erasures, are refusals. */
  public static boolean isGrant(StampedChoice choice) {
    return choice.getAction() == StampedChoice.Action.GRANT;
  }

  /** Whether a refusal stands for the member and purpose of a choice. */
  public static boolean isRefused(Choices choices, Choice choice) {
    return choices.of(choice.member(), choice.purpose()).orElse(Choice.Action.GRANT)
        != Choice.Action.GRANT;
  }

  /** The destination of a member's records, by which the audit indexes them. */
  public static String destination(long member) {
    return MEMBER + Long.toUnsignedString(member);
  }

  public static AuditEvent event(StampedChoice stamped, String by, long version, long lineage) {
    String check = stamped.getCheck() == 0 ? "" : "@" + Long.toHexString(stamped.getCheck());
    return new AuditEvent(
        AuditEvent.Kind.CONSENT,
        null,
        by,
        destination(stamped.getMember()),
        (plain(stamped).action() + " " + stamped.getPurpose()).strip(),
        version,
        stamped.getStamp() + "@" + Long.toHexString(lineage) + check,
        List.of(),
        1);
  }
}
