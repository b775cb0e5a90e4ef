package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.worlds.Argument.Setter;
import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Catalogue.Routine;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One statement in the making, and the literals and parameters in it. */
final class Draft {
  private static final Pattern HOLE = Pattern.compile("«(\\d+)»");

  /** The tables and the neighbouring keys that most statements name, so that reads meet writes. */
  record Focus(Relation table, Relation partner, int place) {}

  final Dice dice;
  final Schema schema;
  final Catalogue catalogue;
  final Focus focus;
  final Set<Trait> traits = EnumSet.noneOf(Trait.class);

  /** A tame statement has only the usual types and setters, and nothing from the catalogue. */
  final boolean tame;

  private final List<Supplier<Argument>> holes = new ArrayList<>();
  private final int parameterShare;
  private boolean oneKey;
  private boolean oddKeys;

  Draft(Dice dice, Schema schema, Catalogue catalogue, Focus focus, boolean tame) {
    this.dice = dice;
    this.schema = schema;
    this.catalogue = catalogue;
    this.focus = focus;
    this.tame = tame;
    parameterShare = dice.from(List.of(0, 50, 100));
  }

  Draft onOneKey() {
    oneKey = true;
    return this;
  }

  Draft withOddKeys() {
    oddKeys = true;
    return this;
  }

  /** Rolls for something that a tame statement has not. */
  boolean dares(int chance) {
    boolean daring = !tame && dice.percent(chance);
    if (daring) {
      traits.add(Trait.FALLIBLE);
    }
    return daring;
  }

  /** The place of a key among its type's samples. */
  int place() {
    if (oneKey) {
      return focus.place;
    }
    return dice.percent(85) ? focus.place + dice.below(2) : dice.below(10);
  }

  /** A value for a key to be compared with. */
  String key(Type type) {
    return key(type, this::place);
  }

  String key(Type type, Supplier<Integer> place) {
    if (!dares(oddKeys ? 100 : 45)) {
      return value(type, () -> type.sample(place.get()));
    }
    Type relative = dice.from(dice.percent(55) ? type.coarser() : type.relatives());
    Type source = dice.percent(70) ? type : relative;
    Supplier<String> text = () -> source.sample(place.get());
    if (dice.percent(35)) {
      return computed(relative.base(), text.get());
    }
    if (dice.percent(parameterShare)) {
      String hole = hole(dice.from(Argument.possible(relative)), relative, text);
      return hole + dice.maybe(15, "::" + relative.cast());
    }
    return typed(relative, text.get()) + dice.maybe(relative == Type.TEXT ? 40 : 0, collation());
  }

  private String collation() {
    return " COLLATE " + dice.pick("\"C\"", "\"POSIX\"", "ignoring_case");
  }

  /**
   * Something from the catalogue that may well give about the same value, such as {@code v / 1}.
   */
  private String computed(Type type, String text) {
    boolean operator = dice.percent(60);
    List<Routine> routines =
        catalogue.giving(type).stream()
            .filter(
                r ->
                    (r.kind() == Catalogue.Kind.OPERATOR) == operator
                        && carries(r.arguments().get(0), type))
            .toList();
    if (routines.isEmpty()) {
      return typed(type, text);
    }
    // By name first, or the operators with many forms would crowd out the others.
    String name = dice.from(routines.stream().map(Routine::name).distinct().toList());
    Routine routine = dice.from(routines.stream().filter(r -> r.name().equals(name)).toList());
    List<String> values = new ArrayList<>();
    for (Type argument : routine.arguments()) {
      String value = values.isEmpty() ? text : argument.sample(0);
      boolean bare = argument.family == Type.Family.NUMBER && dice.percent(50);
      values.add(bare ? "(" + value + ")" : typed(argument, value));
    }
    return "(" + routine.applyTo(values) + ")";
  }

  private static boolean carries(Type argument, Type result) {
    return argument.comparesWith(result)
        || (argument == Type.MONEY && result.family == Type.Family.NUMBER);
  }

  String value(Type type) {
    return value(type, () -> dice.from(type.samples()));
  }

  /** A literal or a parameter, which may take its type from where it stands. */
  String value(Type type, Supplier<String> text) {
    if (dice.percent(parameterShare)) {
      return hole(
          dares(15) ? dice.from(Argument.possible(type)) : Argument.usual(type), type, text);
    }
    String value = text.get();
    return type.family == Type.Family.NUMBER && dice.percent(85) ? value : string(value);
  }

  /** A constant of just this type. */
  String constant(Type type) {
    return dice.percent(parameterShare / 2)
        ? hole(Argument.usual(type), type, () -> dice.from(type.samples())) + "::" + type.cast()
        : typed(type, dice.from(type.samples()));
  }

  String typed(Type type, String text) {
    return switch (dice.below(type.cast().endsWith("[]") ? 2 : 3)) {
      case 0 -> "CAST(" + string(text) + " AS " + type.cast() + ")";
      case 2 -> type.cast() + " " + Type.quote(text);
      default -> string(text) + "::" + type.cast();
    };
  }

  /** The right side of {@code = ANY}. */
  String keys(Type type) {
    Type element = dares(25) ? dice.from(type.relatives()).base() : type.base();
    if (element.sql.startsWith("_") || !Type.BUILT_IN.contains(element) || dice.percent(50)) {
      return "ARRAY["
          + dice.several(3, () -> key(type))
          + "]"
          + dice.maybe(60, "::" + type.cast() + "[]");
    }
    return hole(Argument.ARRAY, element, () -> type.sample(place()) + "|" + type.sample(place()));
  }

  private String string(String text) {
    return switch (dice.below(20)) {
      case 0 -> "$q$" + text + "$q$";
      case 1 -> "E" + Type.quote(text.replace("\\", "\\\\"));
      default -> Type.quote(text);
    };
  }

  private String hole(Setter setter, Type type, Supplier<String> text) {
    holes.add(() -> new Argument(setter, type, text.get()));
    return "«" + (holes.size() - 1) + "»";
  }

  /** A call with new values for its parameters: a batch, if it has several entries. */
  Call call(String text, int entries) {
    List<Supplier<Argument>> used =
        HOLE.matcher(text).results().map(at -> holes.get(Integer.parseInt(at.group(1)))).toList();
    Set<Trait> all = EnumSet.copyOf(traits);
    if (entries > 1) {
      all.add(Trait.MOVES_ROWS);
    } else if (used.isEmpty() && !all.contains(Trait.GENERATED_KEYS) && dice.percent(50)) {
      all.add(Trait.PLAIN_TEXT);
    }
    return new Call(
        HOLE.matcher(text).replaceAll("?"),
        Stream.generate(() -> used.stream().map(Supplier::get).toList()).limit(entries).toList(),
        all,
        all.contains(Trait.GENERATED_KEYS) || dice.percent(70) ? 0 : 1 + dice.below(2));
  }
}
