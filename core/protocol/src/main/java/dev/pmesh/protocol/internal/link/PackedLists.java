package dev.pmesh.protocol.internal.link;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.pmesh.policy.Members;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.wire.PackedChoices;
import dev.pmesh.protocol.wire.StampedChoice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;

/** The choices of an import in messages, and in the audit: one action for a list of members. */
public final class PackedLists {
  /** The most members in one request, and so in one edition. */
  public static final int LARGEST_BATCH = 500_000;

  /** And the most bytes. */
  public static final int LARGEST_BYTES = 3 << 20;

  private static final int MEMBERS_A_RECORD = 2_000;

  /** Starts the destination of the records of a {@linkplain Members#part part}. */
  private static final String PART = "members:";

  /** A list's keys, and their checks, of which those of numbers are 0. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Rows(long[] members, long[] checks) {
    public static Rows of(PackedChoices list) {
      long[] members = new long[size(list)];
      long[] checks = new long[members.length];
      int numbers = list.getStepsCount();
      for (int i = 0; i < numbers; i++) {
        members[i] = list.getSteps(i) + (i == 0 ? 0 : members[i - 1]);
      }
      for (int i = numbers; i < members.length; i++) {
        members[i] = list.getKeys(i - numbers);
        checks[i] = list.getChecks(i - numbers);
      }
      return new Rows(members, checks);
    }

    public IntStream positions() {
      return IntStream.range(0, members.length);
    }

    /** Some rows, with the action, purpose and stamp of a list. */
    public PackedChoices pack(PackedChoices like, IntStream positions) {
      PackedChoices.Builder list = like.toBuilder().clearSteps().clearKeys().clearChecks();
      int[] wanted = positions.toArray();
      long last = 0;
      for (long number :
          Arrays.stream(wanted).mapToLong(i -> members[i]).filter(k -> k >= 0).sorted().toArray()) {
        list.addSteps(number - last);
        last = number;
      }
      for (int i : wanted) {
        if (members[i] < 0) {
          list.addKeys(members[i]).addChecks(checks[i]);
        }
      }
      return list.build();
    }

    /** One row, with the action, purpose and stamp of a list. */
    public StampedChoice single(PackedChoices like, int position) {
      return StampedChoice.newBuilder()
          .setMember(members[position])
          .setCheck(checks[position])
          .setAction(like.getAction())
          .setPurpose(like.getPurpose())
          .setStamp(like.getStamp())
          .build();
    }
  }

  private PackedLists() {}

  public static int size(PackedChoices list) {
    return list.getStepsCount() + list.getKeysCount();
  }

  /** What a list says, for nobody in particular. */
  public static StampedChoice heading(PackedChoices list) {
    return new Rows(new long[1], new long[1]).single(list, 0);
  }

  public static List<StampedChoice> singles(PackedChoices list) {
    Rows rows = Rows.of(list);
    return rows.positions().mapToObj(i -> rows.single(list, i)).toList();
  }

  /** Whether it is a grant or withdrawal of members who are all in one part. */
  public static boolean isSound(PackedChoices list) {
    if (size(list) == 0
        || list.getKeysCount() != list.getChecksCount()
        || (list.getAction() != StampedChoice.Action.GRANT
            && list.getAction() != StampedChoice.Action.WITHDRAW)) {
      return false;
    }
    Rows rows = Rows.of(list);
    int part = Members.part(rows.members[0]);
    return rows.positions()
        .allMatch(
            i ->
                Members.part(rows.members[i]) == part
                    && (rows.members[i] >= 0) == (i < list.getStepsCount()));
  }

  /** Puts lists together as far as a request has room for them. */
  public static List<List<PackedChoices>> batches(List<PackedChoices> lists) {
    List<List<PackedChoices>> batches = new ArrayList<>();
    long members = 0;
    long bytes = 0;
    for (PackedChoices list : lists) {
      members += size(list);
      // With room for a stamp, and for its tag and length.
      int own = list.getSerializedSize() + 32;
      bytes += own;
      if (batches.isEmpty() || members > LARGEST_BATCH || bytes > LARGEST_BYTES) {
        batches.add(new ArrayList<>());
        members = size(list);
        bytes = own;
      }
      batches.get(batches.size() - 1).add(list);
    }
    return batches;
  }

  /** The destination of the records that may have a member's imported choices. */
  public static String destination(long member) {
    return PART + Members.part(member);
  }

  /**
   * Each record's reference is that of a single choice with no check, two more at signs, and a
   * list.
   */
  public static List<AuditEvent> events(PackedChoices list, String by, long version, long lineage) {
    AuditEvent one = StampedChoices.event(heading(list), by, version, lineage);
    Rows rows = Rows.of(list);
    List<AuditEvent> events = new ArrayList<>();
    for (int from = 0; from < size(list); from += MEMBERS_A_RECORD) {
      int to = Math.min(size(list), from + MEMBERS_A_RECORD);
      byte[] some = rows.pack(list, IntStream.range(from, to)).toByteArray();
      events.add(
          new AuditEvent(
              one.kind(),
              null,
              by,
              destination(rows.members[from]),
              one.rule(),
              version,
              one.reference() + "@@" + Base64.getEncoder().encodeToString(some),
              List.of(),
              to - from));
    }
    return events;
  }

  /** Whether a record of consent has a list, and not a single choice. */
  public static boolean isList(AuditEvent event) {
    return event.destination().startsWith(PART);
  }

  /** What {@link #events} recorded. */
  public static PackedChoices of(AuditEvent event) {
    String text = event.reference().substring(event.reference().lastIndexOf('@') + 1);
    try {
      return PackedChoices.parseFrom(Base64.getDecoder().decode(text));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a record of imported choices is damaged", e);
    }
  }
}
