package dev.pmesh.jdbc.worlds;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.pmesh.jdbc.worlds.Answer.Kind;
import dev.pmesh.jdbc.worlds.Scene.Client;
import dev.pmesh.jdbc.worlds.Scene.Step;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** What became of the statements. Each counts once, though it runs in up to four databases. */
final class Tally {
  enum Note {
    /** Open in both worlds, and so compared. */
    COMPARED,
    /** Of those, the answers from which forbidden rows were left out. */
    COMPARED_WITH_OMISSIONS,
    /** Answered in both with different rows, which the zone's label rightly told. */
    TELLING,
    /** A query that took one statement. */
    READ_AT_ONCE,
    /** A write that took one statement, with its commit. */
    WRITTEN_AT_ONCE,
    /** A scene that ran again after the tables were sorted. */
    REPLAYED,
    /** A seed that ended early. */
    PARTED,
    MIGRATED
  }

  private final Multiset<Kind> ofAll = ConcurrentHashMultiset.create();
  private final Multiset<Kind> ofAds = ConcurrentHashMultiset.create();
  private final Multiset<Note> notes = ConcurrentHashMultiset.create();

  void count(Step step, List<Answer> answers, boolean compared) {
    Answer first = answers.get(0);
    Answer second = answers.get(1);
    ofAll.add(first.kind());
    if (step.actor().client() == Client.ADS) {
      ofAds.add(first.kind());
    }
    if (compared && !first.is(Kind.REFUSED)) {
      count(Note.COMPARED);
      if (!first.warnings().isEmpty()) {
        count(Note.COMPARED_WITH_OMISSIONS);
      }
    }
    boolean answered = first.is(Kind.ANSWERED) && second.is(Kind.ANSWERED);
    if (answered
        && !step.secret()
        && step.actor().client() != Client.ADS
        && !first.sameAs(second)) {
      count(Note.TELLING);
    }
  }

  void count(Note note) {
    notes.add(note);
  }

  int statements() {
    return ofAll.size();
  }

  double share(Note note) {
    return notes.count(note) / (double) statements();
  }

  /** Of the statements of the service that may not see secrets. */
  double shareOfAds(Kind kind) {
    return ofAds.count(kind) / (double) ofAds.size();
  }

  @Override
  public String toString() {
    return "%d statements: %s\n%d of them by ads: %s\n%s"
        .formatted(
            statements(),
            shares(ofAll),
            ofAds.size(),
            shares(ofAds),
            notes.toString().toLowerCase(Locale.ROOT));
  }

  private static String shares(Multiset<Kind> kinds) {
    StringJoiner text = new StringJoiner(", ");
    for (Kind kind : Kind.values()) {
      if (kinds.contains(kind)) {
        text.add(
            String.format(
                Locale.ROOT, "%.1f%% %s", 100.0 * kinds.count(kind) / kinds.size(), kind));
      }
    }
    return text.toString().toLowerCase(Locale.ROOT);
  }
}
