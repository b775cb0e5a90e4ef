package dev.pmesh.policy;

import dev.pmesh.policy.Choice.Action;
import dev.pmesh.policy.Trail.Touched;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What each member has last said of each purpose. It is immutable, and does not depend on the
 * policy, so a choice outlasts a change of its purpose's default.
 */
public final class Choices {
  public static final Choices NONE = new Choices(Map.of(), new Trail());

  /** Up to so many keys, a copy of them all costs little, and is in the shorter form. */
  private static final int FEW_KEYS = 1 << 20;

  private static final String GRANTED = "+";
  private static final String WITHDRAWN = "-";

  /** Those who were ever erased. Each purpose needs a grant from them. */
  private static final String ONCE_ERASED = "once erased";

  /**
   * Those of them who have granted nothing since. A padded id with no key of its own, or from an
   * earlier release, is filed under its number, in a set with its {@linkplain Members#form form}
   * after this name.
   */
  private static final String ERASED = "erased";

  /** The erased keys whose ids are known, and the {@linkplain Choice#check checks} of those ids. */
  private static final String CHECKED = "checked erasures";

  private static final String CHECKS = "checks of erasures";

  /** The numbers under which a padded id has ever withdrawn or been erased. */
  private static final String PADDED = "padded";

  /**
   * Starts the name of a set of those who withdrew from one purpose, and have since granted another
   * above or below it. The two follow, each after a tab.
   */
  private static final String LIFTED = "lifted\t";

  private final Map<String, MemberSet> sets;

  private final Trail trail;

  private Choices(Map<String, MemberSet> sets, Trail trail) {
    this.sets = sets;
    this.trail = trail;
  }

  /** Stands for some choices, and keeps none of their memory. */
  public static final class Mark {
    Mark() {}
  }

  /** The keys that a set gains, and those that it loses. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Edit(long[] added, long[] removed) {
    static Edit of(long[] keys, boolean adds) {
      return adds ? new Edit(keys, MemberSet.NO_KEYS) : new Edit(MemberSet.NO_KEYS, keys);
    }
  }

  /** The withdrawals from a purpose that has left {@code consent}, and those that were lifted. */
  record Inherited(MemberSet withdrawn, MemberSet lifted) {}

  /**
   * The members of one purpose. Nothing tells whether {@code 007} and {@code 7} are one member, so
   * the refusal of either binds both, and a grant counts only for its own.
   */
  record Roll(
      boolean optIn,
      MemberSet granted,
      MemberSet withdrawn,
      MemberSet onceErased,
      MemberSet padded,
      List<Inherited> inherited) {
    boolean admits(long member) {
      long number = Members.unpadded(member);
      return (!optIn || granted.contains(member))
          && !refuses(member)
          && (number == member || !refuses(number))
          && !(padded.contains(number) && anyPaddedRefuses(number));
    }

    boolean refuses(long member) {
      for (int i = 0; i < inherited.size(); i++) {
        if (inherited.get(i).withdrawn.contains(member)
            && !inherited.get(i).lifted.contains(member)) {
          return true;
        }
      }
      return onceErased.contains(member) ? !granted.contains(member) : withdrawn.contains(member);
    }

    private boolean anyPaddedRefuses(long number) {
      return IntStream.range(0, Members.PADDINGS).anyMatch(i -> refuses(Members.padded(number, i)));
    }

    /** Changes with any choice that bears on the purpose. */
    long digest() {
      return MemberSet.hash(optIn ? 1 : 0, granted.digest, withdrawn.digest, onceErased.digest)
          + inherited.stream()
              .mapToLong(it -> MemberSet.hash(it.withdrawn.digest, it.lifted.digest))
              .sum();
    }

    /**
     * Has all who are not treated by default. A number stands for its padded ids if they refuse.
     */
    Stream<MemberSet> candidates() {
      return optIn
          ? Stream.of(granted)
          : Stream.concat(
              Stream.of(withdrawn, onceErased, padded),
              inherited.stream().map(Inherited::withdrawn));
    }
  }

  /**
   * A withdrawal from an ancestor or descendant that is no longer asked binds this purpose instead,
   * until she grants it.
   */
  Roll roll(String purpose, boolean optIn, List<String> asked) {
    return new Roll(
        optIn,
        set(GRANTED + purpose),
        set(WITHDRAWN + purpose),
        set(ONCE_ERASED),
        set(PADDED),
        relatives(purpose, sets.keySet()).stream()
            .filter(former -> !asked.contains(former))
            .map(former -> new Inherited(set(WITHDRAWN + former), set(lifted(former) + purpose)))
            .toList());
  }

  /** The ancestors and descendants of a purpose that have withdrawals among some sets. */
  private static List<String> relatives(String purpose, Set<String> names) {
    return names.stream()
        .filter(name -> name.startsWith(WITHDRAWN))
        .map(name -> name.substring(WITHDRAWN.length()))
        .filter(other -> !other.equals(purpose) && Names.hits(List.of(other), purpose))
        .toList();
  }

  private static String lifted(String withdrawnFrom) {
    return LIFTED + withdrawnFrom + "\t";
  }

  private MemberSet set(String name) {
    return sets.getOrDefault(name, MemberSet.EMPTY);
  }

  /** The member's last word on a purpose, if there is one. */
  public Optional<Action> of(long member, String purpose) {
    if (set(GRANTED + purpose).contains(member)) {
      return Optional.of(Action.GRANT);
    }
    if (set(ONCE_ERASED).contains(member)) {
      return Optional.of(isErased(member) ? Action.ERASE : Action.WITHDRAW);
    }
    return Optional.of(Action.WITHDRAW).filter(any -> set(WITHDRAWN + purpose).contains(member));
  }

  /** Whether the member was erased, and has granted nothing since. */
  public boolean isErased(long member) {
    return sets.keySet().stream()
        .anyMatch(name -> name.startsWith(ERASED) && set(name).contains(member));
  }

  /** The same, for her id, and not for another that only has its key. */
  public boolean isErased(String id) {
    String form = Members.form(id);
    return form.isEmpty()
        ? isErased(Members.key(id), id)
        : set(ERASED + form).contains(Members.key(Members.plain(id)))
            || (Members.isId(id) && isErased(Members.key(id), id));
  }

  private boolean isErased(long key, String id) {
    return set(ERASED).contains(key)
        && (!set(CHECKED).contains(key) || set(CHECKS).contains(Members.check(id)));
  }

  /** The same, but not for a number under which only some padded id's erasure is filed. */
  public boolean isErasedAsWritten(long member) {
    return set(ERASED).contains(member);
  }

  /** A member's key, and those of her number's other spellings whose refusals bind her too. */
  public long[] spellings(long member) {
    long number = Members.unpadded(member);
    LongStream padded =
        IntStream.range(0, set(PADDED).contains(number) ? Members.PADDINGS : 0)
            .mapToLong(padding -> Members.padded(number, padding))
            .filter(key -> sets.values().stream().anyMatch(set -> set.contains(key)));
    return LongStream.concat(LongStream.of(member, number), padded).distinct().toArray();
  }

  /** The keys of all who are erased, in no order. */
  public LongStream erased() {
    return sets.keySet().stream()
        .filter(name -> name.startsWith(ERASED))
        .flatMapToLong(
            name -> set(name).keys().map(key -> inForm(key, name.substring(ERASED.length()))));
  }

  private static long inForm(long key, String form) {
    return form.isEmpty() || key < 0 ? key : Members.key(form.replace("#", String.valueOf(key)));
  }

  /** Whether the same keys are {@linkplain #isErasedAsWritten erased}. */
  public boolean hasSameErasures(Choices other) {
    return this == other || set(ERASED).digest == other.set(ERASED).digest;
  }

  /** Whether any member was ever erased. */
  public boolean hasErasures() {
    return sets.containsKey(ONCE_ERASED);
  }

  /** After these choices, in their order. */
  public Choices with(List<Choice> choices) {
    Set<String> grants = new TreeSet<>(sets.keySet());
    grants.removeIf(name -> !name.startsWith(GRANTED));
    Set<String> erasures = new TreeSet<>(sets.keySet());
    erasures.removeIf(name -> !name.startsWith(ERASED));
    Map<String, Map<Long, Boolean>> changes = new HashMap<>();
    Function<String, Map<Long, Boolean>> in =
        name -> changes.computeIfAbsent(name, first -> new HashMap<>());
    Set<String> names = new HashSet<>(sets.keySet());
    for (Choice choice : choices) {
      long member = choice.member();
      boolean grant = choice.action() == Action.GRANT;
      if (member < 0 && (grant || choice.action() == Action.ERASE)) {
        noteId(choice, in);
      }
      if (choice.action() == Action.ERASE) {
        in.apply(ONCE_ERASED).put(member, true);
        erasures.add(ERASED + choice.purpose());
        in.apply(ERASED + choice.purpose()).put(member, true);
        grants.forEach(name -> in.apply(name).put(member, false));
      } else {
        grants.add(GRANTED + choice.purpose());
        in.apply(GRANTED + choice.purpose()).put(member, grant);
        in.apply(WITHDRAWN + choice.purpose()).put(member, !grant);
        names.add(WITHDRAWN + choice.purpose());
        noteOrder(choice, names, in);
      }
      long number = Members.unpadded(member);
      if (grant) {
        for (String name : erasures) {
          // A padded id with no key of its own is not the plain number that it is filed under.
          if (name.equals(ERASED)
              || (number != member && inForm(number, name.substring(ERASED.length())) == member)) {
            in.apply(name).put(name.equals(ERASED) ? member : number, false);
          }
        }
      } else if (number != member) {
        in.apply(PADDED).put(number, true);
      }
    }
    Map<String, Edit> edits = new HashMap<>();
    changes.forEach(
        (name, keys) ->
            edits.put(name, new Edit(MemberSet.wanted(keys, true), MemberSet.wanted(keys, false))));
    return after(edits);
  }

  /** After the same grant or withdrawal of many members, whose keys are all {@link #isPlain}. */
  public Choices withAll(Action action, String purpose, long[] members) {
    if (members.length == 0) {
      return this;
    }
    boolean grant = action == Action.GRANT;
    Map<String, Edit> edits = new HashMap<>();
    edits.put(GRANTED + purpose, Edit.of(members, grant));
    edits.put(WITHDRAWN + purpose, Edit.of(members, !grant));
    if (grant) {
      for (String other : relatives(purpose, sets.keySet())) {
        long[] lifting = set(WITHDRAWN + other).among(members, true);
        edits.put(lifted(other) + purpose, Edit.of(lifting, true));
      }
    } else {
      sets.keySet().stream()
          .filter(name -> name.startsWith(lifted(purpose)))
          .forEach(name -> edits.put(name, Edit.of(members, false)));
    }
    return after(edits);
  }

  /** Whether a key is not padded, and was never erased. */
  public boolean isPlain(long member) {
    return Members.unpadded(member) == member && !set(ONCE_ERASED).contains(member);
  }

  /** Whether a choice was ever made under a key, other than grants that were taken back. */
  boolean mentions(long member) {
    for (Map.Entry<String, MemberSet> set : sets.entrySet()) {
      if (set.getValue().contains(member) && holdsKeys(set.getKey())) {
        return true;
      }
    }
    return false;
  }

  LongStream mentioned() {
    return sets.keySet().stream().filter(Choices::holdsKeys).flatMapToLong(n -> set(n).keys());
  }

  private static boolean holdsKeys(String name) {
    return name.startsWith(GRANTED) || name.startsWith(WITHDRAWN) || name.equals(ONCE_ERASED);
  }

  private Choices after(Map<String, Edit> edits) {
    Map<String, MemberSet> next = new TreeMap<>(sets);
    Map<String, Touched> touched = new HashMap<>();
    edits.forEach(
        (name, edit) -> {
          long[] added = set(name).among(edit.added, false);
          long[] removed = set(name).among(edit.removed, true);
          if (added.length + removed.length > 0 || !sets.containsKey(name)) {
            next.put(name, set(name).with(added, removed));
            touched.put(name, Touched.of(added, removed, new BitSet()));
          }
        });
    return touched.isEmpty() ? this : new Choices(next, trail.then(touched));
  }

  /** Keeps which id is erased. While an erasure with no check stands, it is any with that key. */
  private void noteId(Choice choice, Function<String, Map<Long, Boolean>> in) {
    long member = choice.member();
    boolean erases = choice.action() == Action.ERASE;
    if (erases ? !choice.purpose().isEmpty() : !has(ERASED, member, in)) {
      return;
    }
    boolean known = choice.check() != 0 && (has(CHECKED, member, in) || !has(ERASED, member, in));
    in.apply(CHECKED).put(member, erases && known);
    in.apply(CHECKS).put(choice.check(), erases && known);
  }

  private boolean has(String name, long member, Function<String, Map<Long, Boolean>> in) {
    return in.apply(name).getOrDefault(member, set(name).contains(member));
  }

  /** The same without these members' grants. What those have lifted stays lifted. */
  public Choices withoutGrants(Set<Long> members) {
    Edit gone = Edit.of(members.stream().mapToLong(Long::longValue).toArray(), false);
    return after(
        sets.keySet().stream()
            .filter(name -> name.startsWith(GRANTED))
            .collect(Collectors.toMap(name -> name, name -> gone)));
  }

  /** Keeps which was the later of a grant and a withdrawal from a relative of its purpose. */
  private void noteOrder(
      Choice choice, Set<String> names, Function<String, Map<Long, Boolean>> in) {
    long member = choice.member();
    if (choice.action() == Action.WITHDRAW) {
      String start = lifted(choice.purpose());
      names.stream()
          .filter(name -> name.startsWith(start))
          .forEach(name -> in.apply(name).put(member, false));
      return;
    }
    for (String other : relatives(choice.purpose(), names)) {
      if (has(WITHDRAWN + other, member, in)) {
        names.add(lifted(other) + choice.purpose());
        in.apply(lifted(other) + choice.purpose()).put(member, true);
      }
    }
  }

  /**
   * The bytes that turn {@code older} into these. If these were made from it, the bytes do the same
   * for any choices in between.
   */
  public byte[] deltaFrom(Choices older) {
    return ChoicesCodec.write(sets, leavesSince(older), format(false)).toByteArray();
  }

  public Mark mark() {
    return trail.end;
  }

  /**
   * The bytes that lead here from the marked choices, and from any in between. Empty if those are
   * too old. The buffers may share these choices' memory, so do not write to them.
   *
   * @param keyed whether the reader knows format 3, in which a change takes only its key's bytes
   */
  public Optional<List<ByteBuffer>> since(Mark older, boolean keyed) {
    return trail.since(older).map(all -> ChoicesCodec.write(sets, all, format(keyed)).buffers());
  }

  /** The same from {@link #NONE}. With format 3 it makes no copy of large sets. */
  public List<ByteBuffer> encode(boolean keyed) {
    boolean large = sets.values().stream().mapToLong(set -> set.size).sum() > FEW_KEYS;
    return ChoicesCodec.write(sets, leavesSince(NONE), format(keyed && large)).buffers();
  }

  private Map<String, Touched> leavesSince(Choices older) {
    Map<String, Touched> leaves = new TreeMap<>();
    for (String name : Stream.of(sets, older.sets).flatMap(it -> it.keySet().stream()).toList()) {
      leaves.computeIfAbsent(
          name, first -> new Touched(MemberSet.NO_KEYS, set(name).touchedSince(older.set(name))));
    }
    return leaves;
  }

  private int format(boolean keyed) {
    if (keyed) {
      return ChoicesCodec.FORMAT_WITH_KEYS;
    }
    return sets.containsKey(PADDED) ? ChoicesCodec.FORMAT_WITH_PADDING : ChoicesCodec.FORMAT;
  }

  /**
   * The choices that a delta leads to. No bytes change nothing.
   *
   * @throws PolicyException if it is cut short or of an unknown format
   */
  public Choices applyDelta(ByteBuffer delta) {
    return applyDelta(List.of(delta));
  }

  /** The same, for a delta in pieces. */
  public Choices applyDelta(List<ByteBuffer> delta) {
    ByteSource in = new ByteSource(delta);
    if (in.remaining() == 0) {
      return this;
    }
    Map<String, MemberSet> next = new TreeMap<>(sets);
    Map<String, Touched> touched = new HashMap<>();
    ChoicesCodec.read(in, next, touched);
    return new Choices(next, trail.then(touched));
  }
}
