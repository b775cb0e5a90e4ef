package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What data is and, optionally, what it was collected for and whose it is. A label holds stable
 * ids; a {@link Policy} makes labels from names and says where they may go.
 */
public final class Label {
  /** No category and no declared purposes: it may go to every known destination. */
  public static final Label PUBLIC = new Label(Bits.NONE, null);

  final long[] categories;
  private final long occupied;

  /** The first word of the categories, which is all that most labels have. */
  private final long first;

  final @Nullable Declared declared;

  /** Null for the usual ones: see {@link #subjects()}. */
  final @Nullable Subjects subjects;

  /** One more than the highest category id. */
  final int limit;

  // Both are computed on first use. A race repeats the work and stores an equal value.
  private int hash;
  private volatile byte @Nullable [] encoded;

  Label(long[] categories, @Nullable Declared declared) {
    this(categories, Bits.occupied(categories), declared, null);
  }

  private Label(
      long[] categories, long occupied, @Nullable Declared declared, @Nullable Subjects subjects) {
    this.categories = categories;
    this.occupied = occupied;
    this.first = categories.length == 0 ? 0 : categories[0];
    this.declared = declared;
    this.limit = Bits.limit(categories);
    this.subjects =
        subjects == null || (limit == 0 ? subjects.isNobody() : subjects.isUnknown())
            ? null
            : subjects;
  }

  /**
   * Whose data it is. Unless it was {@linkplain #about given} them, a label with a category has
   * unknown subjects, and one without is nobody's.
   */
  public Subjects subjects() {
    if (subjects != null) {
      return subjects;
    }
    return limit == 0 ? Subjects.NOBODY : Subjects.UNKNOWN;
  }

  /**
   * The same, with these in place of unknown members and of aggregates. That takes the policy's
   * word. The other members whose data it has stay.
   */
  public Label about(Subjects owners) {
    return with(subjects == null ? owners : owners.join(subjects.besides(owners)));
  }

  /** The one way to drop a member. */
  Label with(Subjects others) {
    return others.equals(subjects()) ? this : new Label(categories, occupied, declared, others);
  }

  /** For a check of categories and purposes alone. Never give data this label. */
  public Label apartFromConsent() {
    return with(Subjects.NOBODY);
  }

  /** What a store keeps of it, if its items say whose they are. No consent admits it either. */
  public Label anonymous() {
    return subjects == null || subjects.equals(Subjects.STRANGERS) ? this : with(Subjects.UNKNOWN);
  }

  /**
   * The label of one item that was made under this one. It may be any one member's of a crowd, and
   * so is no aggregate.
   */
  public Label singledOut() {
    return subjects != null && subjects.crowd ? with(subjects.join(Subjects.UNKNOWN)) : this;
  }

  /**
   * The label that its {@linkplain #encode bytes} give, in which over eight members are a batch.
   */
  public Label portable() {
    return subjects == null || subjects.roster == null ? this : with(subjects.portable());
  }

  /** Only its categories and purposes, for counts and records. It need not cover this label. */
  public Label withoutSubjects() {
    return subjects == null ? this : new Label(categories, occupied, declared, null);
  }

  /**
   * The label of data derived from both: all their categories and subjects, and the purposes that
   * both cover. If one operand covers the other it is returned itself, this one first.
   */
  public Label join(Label other) {
    if (covers(other)) {
      return this;
    }
    if (other.covers(this)) {
      return other;
    }
    long[] both = Arrays.copyOf(categories, Math.max(categories.length, other.categories.length));
    Bits.addTo(both, other.categories, other.occupied);
    return new Label(
        both,
        occupied | other.occupied,
        Declared.intersection(declared, other.declared),
        subjects().join(other.subjects()));
  }

  /** The join of many labels, without the labels in between. No labels give {@link #PUBLIC}. */
  public static Label joinAll(Collection<Label> labels) {
    int words = 0;
    for (Label label : labels) {
      words = Math.max(words, label.categories.length);
    }
    long[] categories = new long[words];
    Declared declared = null;
    Subjects subjects = Subjects.NOBODY;
    for (Label label : labels) {
      Bits.addTo(categories, label.categories, label.occupied);
      declared = Declared.intersection(declared, label.declared);
      subjects = subjects.join(label.subjects());
    }
    return new Label(categories, Bits.occupied(categories), declared, subjects);
  }

  /** Whether this label is at least as strict as the other, so that joining it changes nothing. */
  public boolean covers(Label other) {
    return (other.first & ~first) == 0
        && (other.isSmall() || coversTheRest(other))
        && ((subjects == null && other.subjects == null) || subjects().covers(other.subjects()));
  }

  private boolean isSmall() {
    return limit <= Long.SIZE && declared == null;
  }

  private boolean coversTheRest(Label other) {
    return (other.occupied & ~occupied) == 0
        && Bits.containsAll(categories, other.categories)
        && (other.declared == null
            || (declared != null && other.declared.coversAll(declared.paths)));
  }

  /**
   * The label's bytes, in a new array. Equal {@link #portable} labels have equal bytes, and no
   * others do.
   */
  public byte[] encode() {
    if (subjects != null && subjects.roster != null) {
      return portable().encode();
    }
    byte[] bytes = encoded;
    if (bytes == null) {
      bytes = LabelWriter.write(this);
      encoded = bytes;
    }
    return bytes.clone();
  }

  /**
   * Reads what {@link #encode} wrote.
   *
   * @throws LabelFormatException unless the bytes are exactly one label's encoding
   */
  public static Label decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /** As {@link #decode(byte[])}, from part of an array. A range outside it is a damaged label. */
  public static Label decode(byte[] bytes, int offset, int length) {
    return new LabelReader(bytes, offset, length).read();
  }

  /**
   * Labels whose join is this one: one for each category, and one each for any declared purposes
   * and given subjects. A store that cannot read labels can join them as a union of their parts.
   */
  public List<Label> parts() {
    List<Label> parts = new ArrayList<>();
    ids().forEach(id -> parts.add(new Label(Bits.of(id), null)));
    if (declared != null) {
      parts.add(new Label(Bits.NONE, declared));
    }
    if (subjects != null) {
      parts.replaceAll(part -> part.with(Subjects.NOBODY));
      parts.add(PUBLIC.with(subjects));
    }
    return parts.isEmpty() ? List.of(PUBLIC) : parts;
  }

  /** The ids of its categories, in a new set. */
  public BitSet categoryIds() {
    return BitSet.valueOf(categories);
  }

  IntStream ids() {
    return categoryIds().stream();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Label label
        && first == label.first
        && limit == label.limit
        && (limit <= Long.SIZE
            || (occupied == label.occupied && Arrays.equals(categories, label.categories)))
        && Objects.equals(declared, label.declared)
        && Objects.equals(subjects, label.subjects);
  }

  @Override
  public int hashCode() {
    int known = hash;
    if (known == 0) {
      // Sparse words collide often under the usual 31 * h + x, so mix each in full.
      long mixed = Objects.hashCode(declared) + 31L * Objects.hashCode(subjects);
      for (long rest = occupied; rest != 0; rest &= rest - 1) {
        for (int i = Long.numberOfTrailingZeros(rest); i < categories.length; i += Long.SIZE) {
          mixed = ((mixed + i + 1) * 0xC2B2AE3D27D4EB4FL + categories[i]) * 0x9E3779B97F4A7C15L;
          mixed ^= mixed >>> 29;
        }
      }
      known = Long.hashCode(mixed);
      hash = known;
    }
    return known;
  }

  /** Shows ids. {@link Policy#describe} shows names. */
  @Override
  public String toString() {
    return "Label"
        + BitSet.valueOf(categories)
        + (declared == null ? "" : " for " + declared)
        + (subjects == null ? "" : " of " + subjects);
  }
}
