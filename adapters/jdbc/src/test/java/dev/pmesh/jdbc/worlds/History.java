package dev.pmesh.jdbc.worlds;

import com.google.common.collect.Sets;
import dev.pmesh.jdbc.worlds.Worlds.Parted;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One seed: a schema, and the events that were played on it. */
final class History {
  /** From this seed on, most statements are by key and commit by themselves. */
  static final long FIRST_BY_KEY = 1_000_001;

  /** From this one on, they have the {@link Ordinary} forms. */
  static final long FIRST_ORDINARY = 2_000_001;

  private static final int MIRRORED_EVERY = 8;
  private static final int MOST_REPLAYS = 60;

  private static final Pattern RELATION = Pattern.compile("\\b([tv]\\d+|v_\\w+)\\b");

  private final Worlds worlds;
  private final Dice dice;
  private final Schema schema;
  private final boolean byKey;
  private final boolean purposes;
  private List<Event> events = new ArrayList<>();
  private Finding last;

  History(Worlds worlds, long seed) {
    this.worlds = worlds;
    dice = new Dice(seed);
    boolean ordinary = seed >= FIRST_ORDINARY;
    byKey = seed >= FIRST_BY_KEY && !ordinary;
    purposes = byKey && seed % 2 == 1;
    schema = new Schema(dice, seed % MIRRORED_EVERY == 0 && !ordinary, ordinary);
  }

  Optional<Finding> run(Catalogue catalogue, Tally tally) throws SQLException {
    Scenes scenes = new Scenes(dice, schema, catalogue, byKey);
    worlds.begin(schema, purposes, tally);
    try {
      while (scenes.hasNext()) {
        Event event = scenes.next();
        events.add(event);
        if (play(event) && event instanceof Migration migration) {
          migration.done().run();
          tally.count(Tally.Note.MIGRATED);
        }
      }
    } catch (Parted e) {
      tally.count(Tally.Note.PARTED);
    } catch (Finding finding) {
      return Optional.of(finding);
    }
    return Optional.empty();
  }

  /** Drops the events that the finding does not need, and describes what is left. */
  String shrink(Finding finding) throws SQLException {
    last = finding;
    Event failing = events.get(events.size() - 1);
    Set<String> named = names(failing.toString());
    tryWithout(event -> event instanceof Scene scene && !scene.leavesTraces());
    tryWithout(event -> Collections.disjoint(names(event.toString()), named));
    int replays = 0;
    for (int size = events.size() / 2; size > 0; size /= 2) {
      for (int end = events.size() - 1; end > 0 && replays++ < MOST_REPLAYS; end -= size) {
        Set<Event> some = Sets.newIdentityHashSet();
        some.addAll(events.subList(Math.max(0, end - size), end));
        tryWithout(some::contains);
      }
    }
    String played = events.stream().map(Event::toString).collect(Collectors.joining("\n"));
    return setUp(played) + "\n" + played + "\n" + last.getMessage();
  }

  private void tryWithout(Predicate<Event> dropped) throws SQLException {
    List<Event> fewer = new ArrayList<>(events);
    fewer.subList(0, fewer.size() - 1).removeIf(dropped);
    Optional<Finding> again = replay(fewer).filter(other -> other.rule == last.rule);
    if (again.isPresent()) {
      events = fewer;
      last = again.get();
    }
  }

  /** The first world's script, for just the tables and views that are named. */
  private String setUp(String played) {
    Set<String> named = names(played);
    return schema
        .script(0)
        .lines()
        .filter(line -> !Collections.disjoint(names(line), named))
        .collect(Collectors.joining("\n"));
  }

  private static Set<String> names(String text) {
    return RELATION.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  private Optional<Finding> replay(List<Event> some) throws SQLException {
    worlds.begin(schema, purposes, new Tally());
    try {
      for (Event event : some) {
        play(event);
      }
      return Optional.empty();
    } catch (Parted e) {
      return Optional.empty();
    } catch (Finding finding) {
      return Optional.of(finding);
    }
  }

  /** Gives whether it took effect. */
  private boolean play(Event event) throws SQLException, Finding, Parted {
    if (event instanceof Scene scene) {
      worlds.play(scene);
      return true;
    }
    return worlds.migrate((Migration) event);
  }
}
