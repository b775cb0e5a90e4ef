package dev.pmesh.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One version's rules of consent. All {@linkplain Policy#edition editions} of the version share it,
 * and it judges by the choices of the newest, so what is compiled for a version outlasts them.
 */
public final class Consent {
  /** The {@link #subject} of a store that holds no member's data. */
  public static final String NONE = "none";

  /**
   * The {@link #subject} of a store or declassifier whose items are each made of many members'
   * data.
   */
  public static final String AGGREGATES = "aggregates";

  /** How the {@link Destination#rule} of each block for consent starts. */
  public static final String RULE = "consent/";

  private static final String HEADER = "header:";

  /** Of a policy that is not in force, and so has no choices to go by. */
  static final Consent UNUSED = new Consent(Rules.NONE, Choices.NONE);

  /** A purpose that needs consent. */
  record Asked(String purpose, int tag, Rule.Consent rule) {}

  /** Some choices, with their roll for each purpose. */
  static final class Standing {
    final Choices choices;
    final Choices.Roll[] rolls;

    /** For each purpose, a second tag that stands for these very choices. */
    final int[] marks;

    /** The screening of one who allows all purposes. */
    private final int[] everything;

    private final List<Asked> asked;

    private Standing(Choices choices, List<Asked> asked) {
      this.choices = choices;
      List<String> names = asked.stream().map(Asked::purpose).toList();
      this.rolls =
          asked.stream()
              .map(each -> choices.roll(each.purpose, each.rule.optIn(), names))
              .toArray(Choices.Roll[]::new);
      this.asked = asked;
      this.marks = new int[rolls.length];
      Set<Integer> taken = new HashSet<>(asked.stream().map(Asked::tag).toList());
      for (int i = 0; i < marks.length; i++) {
        marks[i] = (int) MemberSet.hash(asked.get(i).tag, rolls[i].digest());
        while (!taken.add(marks[i])) {
          marks[i]++;
        }
      }
      this.everything = screening(any -> true);
    }

    /** The tags and marks of some purposes, by their positions. */
    int[] screening(IntPredicate allowed) {
      int[] tags = new int[2 * marks.length];
      int count = 0;
      for (int i = 0; i < marks.length; i++) {
        if (allowed.test(i)) {
          tags[count++] = asked.get(i).tag;
          tags[count++] = marks[i];
        }
      }
      Arrays.sort(tags, 0, count);
      return Arrays.copyOf(tags, count);
    }

    /** Whether all whom the subjects name allow a purpose. */
    boolean admitsNamed(int purpose, Subjects subjects) {
      Roster roster = subjects.roster;
      if (roster == null) {
        return subjects.named == null || admitsAll(rolls[purpose], subjects.named);
      }
      if (subjects.wasFoundWith(marks[purpose])) {
        return true;
      }
      int[] screening = screeningOf(roster);
      subjects.found(screening);
      return Arrays.binarySearch(screening, marks[purpose]) >= 0;
    }

    private int[] screeningOf(Roster members) {
      return screening(i -> members.allBuckets(some -> admitsAll(rolls[i], some)));
    }

    private int[] screeningOf(long[] members) {
      for (Choices.Roll roll : rolls) {
        if (!admitsAll(roll, members)) {
          return screening(i -> admitsAll(rolls[i], members));
        }
      }
      return everything;
    }
  }

  private final Rules rules;

  /** In the order of their tags. */
  final List<Asked> asked;

  // The keys are sets of the policy's own purposes, which bounds them.
  private final Map<List<Integer>, Screen> screens = new ConcurrentHashMap<>();
  private final Map<List<String>, Screen> ofReaders = new ConcurrentHashMap<>();
  private final Screen open;
  private volatile Standing standing;

  Consent(Rules rules, Choices choices) {
    Section<Rule.Consent> section = rules.consent();
    this.rules = rules;
    asked =
        section.names().stream()
            .map(name -> new Asked(name, tag(name), section.find(name).orElseThrow()))
            .sorted(Comparator.comparingInt(Asked::tag))
            .toList();
    standing = new Standing(choices, asked);
    open = new Screen(this, List.of());
  }

  /** Stands for a purpose in a screening. Unlike an id, it means the same after any restore. */
  static int tag(String purpose) {
    return (int) (Members.digest(purpose.getBytes(UTF_8)) >>> Integer.SIZE);
  }

  static long nowSeconds() {
    return TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
  }

  void follow(Choices newer) {
    standing = new Standing(newer, asked);
  }

  Standing standing() {
    return standing;
  }

  /** Whether any purpose needs consent. If none does, no label needs its subjects. */
  public boolean isUsed() {
    return !asked.isEmpty();
  }

  /**
   * What names the member in a table, topic or route, or else {@link #NONE}. Look it up once for a
   * version.
   *
   * @param name with its {@link Qualifier}
   */
  public Optional<String> subject(String name) {
    return isUsed() ? rules.subjectOf(name).map(Rule.Subject::by) : Optional.empty();
  }

  /** The name of the header that a {@link #subject} gives, with or without {@code header:}. */
  public static String header(String subject) {
    return subject.startsWith(HEADER) ? subject.substring(HEADER.length()) : subject;
  }

  /** A source's label as nobody's data, if the policy says so of that name. */
  public Label ofSource(String name, Label source) {
    return subject(name).filter(NONE::equals).isPresent() ? source.with(Subjects.NOBODY) : source;
  }

  /**
   * The label of what a place holds with no word of whose it is: anybody's, or else as {@link
   * #ofSource}.
   */
  public Label ofUnknownMembers(String name, Label held) {
    return isUsed() ? ofSource(name, held.with(held.subjects().join(Subjects.UNKNOWN))) : held;
  }

  /** What a declassifier releases of a label, with its members. */
  public Label releasedBy(String declassifier, Label before, Label lowered) {
    boolean sums =
        rules.subjects().find(declassifier).filter(it -> it.by().equals(AGGREGATES)).isPresent();
    return lowered.with(sums ? aggregate(before.subjects()) : before.subjects());
  }

  /** A label as an aggregate, if the policy says so of that name. */
  public Label ofAggregates(String name, Label parts) {
    return subject(name).filter(AGGREGATES::equals).isPresent()
        ? parts.with(aggregate(parts.subjects()))
        : parts;
  }

  /** Those of a total over these. It outlasts no withdrawal that is known by now. */
  Subjects aggregate(Subjects parts) {
    if (parts.roster == null) {
      return parts.asAggregate();
    }
    Subjects now = Subjects.of(null, true, standing.screeningOf(parts.roster), nowSeconds());
    return (parts.crowd ? now.join(parts.asBatch()) : now).asAggregate();
  }

  /** Joins a source's label to that of data from there. If the data has subjects, they stand. */
  public static Label covering(Label source, Label data) {
    Label both = data.join(source);
    return data.subjects == null ? both : both.with(data.subjects);
  }

  /** One member, whose data is read now. */
  public Subjects of(long member) {
    return screened(new long[] {member});
  }

  /** The member whom a text names, if it {@linkplain Ids#SURE surely} names one. */
  public Subjects of(String id) {
    return of(id, Subjects.NOBODY);
  }

  /**
   * The same for an item that is made of data with these subjects. If they are just that member,
   * nothing more of hers is read, and they stand.
   */
  public Subjects of(String id, Subjects madeOf) {
    if (!Ids.SURE.takes(id)) {
      return Subjects.UNKNOWN;
    }
    long member = Members.key(id);
    long[] named = madeOf.named;
    boolean hers = !madeOf.crowd && named != null && named.length == 1 && named[0] == member;
    return hers ? madeOf : of(member);
  }

  /** The same label, as read now. A crowd cannot be asked again, and stays as it is. */
  public Label again(Label stored) {
    return stored.with(again(stored.subjects()));
  }

  Subjects again(Subjects stored) {
    return stored.crowd || stored.named == null || stored.isNobody()
        ? stored
        : screened(stored.named);
  }

  private Subjects screened(long[] members) {
    return Subjects.of(members, false, standing.screeningOf(members), nowSeconds());
  }

  private static boolean admitsAll(Choices.Roll roll, long[] members) {
    for (long member : members) {
      if (!roll.admits(member)) {
        return false;
      }
    }
    return true;
  }

  /** Whether a choice of the member's own decides a purpose under {@code consent}. */
  public boolean hasChosen(long member, String purpose) {
    Standing now = standing;
    return now.choices.of(member, purpose).isPresent()
        || IntStream.range(0, asked.size())
            .anyMatch(
                i ->
                    asked.get(i).purpose.equals(purpose)
                        && Arrays.stream(now.choices.spellings(member))
                            .anyMatch(now.rolls[i]::refuses));
  }

  /** See {@link Choices#isErased(String)}. */
  public boolean isErased(String member) {
    return standing.choices.isErased(member);
  }

  /** Whether they name one member alone, who is erased. */
  public boolean isErased(Subjects subjects) {
    long[] named = subjects.named;
    return !subjects.crowd
        && named != null
        && named.length == 1
        && standing.choices.isErasedAsWritten(named[0]);
  }

  /** Whether any member was ever erased. */
  public boolean hasErasures() {
    return standing.choices.hasErasures();
  }

  /** Tells the members whose data may go to all of these destinations. */
  public Screen screen(List<Destination> readers) {
    if (isUsed() && readers.size() == 1) {
      return ofReaders.computeIfAbsent(readers.get(0).purposes(), this::screenFor);
    }
    return screenFor(readers.stream().flatMap(reader -> reader.purposes().stream()).toList());
  }

  /** The same for purposes. As with a {@code deny}, a broader purpose needs the consent too. */
  public Screen screenFor(Collection<String> purposes) {
    if (!isUsed() || purposes.isEmpty()) {
      return open;
    }
    List<String> wanted = List.copyOf(purposes);
    List<Integer> needed =
        IntStream.range(0, asked.size())
            .filter(i -> Names.hits(wanted, asked.get(i).purpose))
            .boxed()
            .toList();
    return screens.computeIfAbsent(needed, first -> new Screen(this, needed));
  }
}
