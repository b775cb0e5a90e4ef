package dev.pmesh.trino.query;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Screen;
import dev.pmesh.policy.Subjects;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The filters that running queries use. Queries between two choices share one. */
public final class Screens {
  /**
   * One look at the members' choices.
   *
   * @param filter null if nobody is left out
   * @param subjects those of the rows that pass. They are a batch, which the next choice ends
   */
  public record Screening(String id, @Nullable MemberFilter filter, Subjects subjects) {}

  private record Erased(Choices by, Screening only, Screening leftOut) {}

  private record Edition(Screen screen, Object choices) {}

  private final Cache<Edition, Screening> byEdition =
      CacheBuilder.newBuilder().maximumSize(8).expireAfterWrite(Duration.ofMinutes(1)).build();
  private final Cache<String, Screening> inUse = CacheBuilder.newBuilder().weakValues().build();

  private @Nullable Erased erased;

  /** Nobody gets an erased member's rows, which a restore can bring back. */
  Screening of(Screen screen, Choices choices) {
    if (!screen.isNeeded()) {
      return erased(choices).leftOut;
    }
    while (true) {
      Edition edition = new Edition(screen, screen.edition());
      Screening known = byEdition.getIfPresent(edition);
      if (known != null) {
        return known;
      }
      Screening made =
          of(
              screen.admitsAll()
                  ? null
                  : new MemberFilter(screen.admitsByDefault(), screen.exceptions()),
              screen.subjects().asBatch());
      if (edition.choices.equals(screen.edition())) {
        byEdition.put(edition, made);
        return made;
      }
    }
  }

  Screening of(@Nullable MemberFilter filter, Subjects subjects) {
    Screening screening = new Screening(UUID.randomUUID().toString(), filter, subjects);
    inUse.put(screening.id, screening);
    return screening;
  }

  /** Admits only those who are erased. */
  public Screening ofErased(Choices choices) {
    return erased(choices).only;
  }

  private synchronized Erased erased(Choices choices) {
    if (erased == null || !erased.by.hasSameErasures(choices)) {
      long[] keys = choices.erased().sorted().toArray();
      erased =
          new Erased(
              choices,
              of(new MemberFilter(false, keys), Subjects.MIXED),
              of(keys.length == 0 ? null : MemberFilter.allBut(keys), Subjects.MIXED));
    }
    return erased;
  }

  public Optional<MemberFilter> find(String id) {
    return Optional.ofNullable(inUse.getIfPresent(id)).map(Screening::filter);
  }
}
