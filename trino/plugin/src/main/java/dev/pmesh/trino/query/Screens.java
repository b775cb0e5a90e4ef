package dev.pmesh.trino.query;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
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

  private record Edition(Screen screen, Object choices) {}

  private final Cache<Edition, Screening> byEdition =
      CacheBuilder.newBuilder().maximumSize(8).expireAfterWrite(Duration.ofMinutes(1)).build();
  private final Cache<String, Screening> inUse = CacheBuilder.newBuilder().weakValues().build();

  Screening of(Screen screen) {
    if (!screen.isNeeded()) {
      return new Screening("", null, Subjects.MIXED);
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

  public Optional<MemberFilter> find(String id) {
    return Optional.ofNullable(inUse.getIfPresent(id)).map(Screening::filter);
  }
}
